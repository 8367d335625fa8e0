#include "node/car/raw_output.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <bit>
#include <condition_variable>
#include <csignal>
#include <cstring>
#include <mutex>
#include <thread>

#include "base/descriptor.h"
#include "media/display/display.h"
#include "media/display/overlay.h"
#include "node/car/renderer.h"
#include "node/io/clock.h"

namespace sidelink::node {
namespace {

constexpr size_t kPipeBytes = 1 << 20;
constexpr int kPollMs = 100;

// Memory that is written once and then unmapped. So a pipe can take its pages without copying them, and they
// never change, however long the reader keeps them.
class Pages {
 public:
  explicit Pages(size_t size)
      : first_(
            mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0)),
        size_(size) {
    SIDELINK_ASSERT(first_ != MAP_FAILED);
  }
  ~Pages() { munmap(first_, size_); }
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;

  std::span<uint8_t> bytes() const { return {static_cast<uint8_t*>(first_), size_}; }

 private:
  void* first_;
  size_t size_;
};

class RawOutput final : public Screen {
 public:
  RawOutput(std::filesystem::path path, media::PictureSize size)
      : path_(std::move(path)), size_(size), thread_([this](const std::stop_token& stop) { run(stop); }) {}

  Takes takes() const override { return Takes::kPictures; }

  bool show(const ReceivedFrame& frame, const media::Picture* picture) override {
    if (picture == nullptr)
      blank();
    else
      put({pages_of(*picture), frame.deadline});
    return picture != nullptr;
  }

  void blank() override { put({{}, kNever}); }

  bool shows(Codec codec) const override { return is_vp8(codec); }

  void annotate(const Notes& notes) override {
    const std::scoped_lock lock(mutex_);
    lost_reason_ = notes.lost_reason;
  }

 private:
  struct Next {
    std::shared_ptr<Pages> picture;  // null: the view is lost
    Instant deadline = kNever;
  };

  std::unique_ptr<Pages> pages_of(const media::Picture& picture) {
    if (picture.size() != size_) return pages_of(media::scaled_with_bars(picture, size_));
    std::unique_lock lock(mutex_);
    std::unique_ptr<Pages> pages = std::move(spare_);
    lock.unlock();
    if (!pages) pages = std::make_unique<Pages>(picture.bytes().size());
    std::memcpy(pages->bytes().data(), picture.bytes().data(), picture.bytes().size());
    return pages;
  }

  // Fresh pages are slow to get, so that is done between pictures.
  void map_spare() {
    auto pages = std::make_unique<Pages>(media::Picture::bytes_in(size_));
    const std::scoped_lock lock(mutex_);
    spare_.swap(pages);
  }

  void put(Next next) {
    const std::scoped_lock lock(mutex_);
    next_ = std::move(next);
    changed_.notify_one();
  }

  // With nothing fresh by `until`, the view is lost whatever the decoder thinks.
  Next take(const std::stop_token& stop, Instant until) {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, stop, to_steady(until),
                        [this] { return next_ && next_->deadline >= system_now(); });
    Next next = std::exchange(next_, std::nullopt).value_or(Next{});
    return next.deadline >= system_now() ? std::move(next) : Next{};
  }

  media::Picture lost_view() {
    std::unique_lock lock(mutex_);
    const std::string reason = lost_reason_;
    lock.unlock();
    return media::lost_view(size_, reason);
  }

  void run(const std::stop_token& stop) {
    sigset_t broken_pipe;
    sigemptyset(&broken_pipe);
    sigaddset(&broken_pipe, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
    // The last pass leaves the reader with a lost view rather than a frozen road.
    for (bool last = false; !last;) {
      Next next = take(stop, system_now() + media::kViewLostAfter);
      last = stop.stop_requested();
      if (!pipe_ && !connect(stop)) continue;
      if (!next.picture || last) next.picture = pages_of(lost_view());
      if (!write_all(bytes_of("FRAME\n"), stop) || !write_all(next.picture->bytes(), stop, true))
        pipe_ = Descriptor();
      map_spare();
    }
  }

  bool connect(const std::stop_token& stop) {
    pipe_ = Descriptor(::open(path_.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));  // fails without a reader
    if (!pipe_) return false;
    // Smaller than a picture, so that pictures cannot queue up in it and go stale.
    fcntl(pipe_.get(), F_SETPIPE_SZ,
          std::min(kPipeBytes, std::bit_floor(media::Picture::bytes_in(size_) - 1)));
    return write_all(
        bytes_of(fmt::format("YUV4MPEG2 W{} H{} F30:1 Ip A1:1 C420jpeg\n", size_.width, size_.height)), stop);
  }

  // `lent` says that the bytes are those of Pages.
  bool write_all(ByteView bytes, const std::stop_token& stop, bool lent = false) const {
    while (!bytes.empty()) {
      const iovec span{const_cast<uint8_t*>(bytes.data()), bytes.size()};
      ssize_t written = lent ? vmsplice(pipe_.get(), &span, 1, SPLICE_F_NONBLOCK) : -1;
      // A sandbox may forbid that call.
      if (written < 0 && (!lent || errno != EAGAIN))
        written = ::write(pipe_.get(), bytes.data(), bytes.size());
      if (written < 0 && errno != EAGAIN && errno != EINTR) return false;
      if (written > 0) bytes = bytes.subspan(written);
      pollfd writable{pipe_.get(), POLLOUT, 0};
      if (!bytes.empty() && poll(&writable, 1, kPollMs) == 0 && stop.stop_requested()) return false;
    }
    return true;
  }

  std::filesystem::path path_;
  media::PictureSize size_;
  Descriptor pipe_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<Next> next_;
  std::unique_ptr<Pages> spare_;
  std::string lost_reason_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Screen>> open_raw_output(const std::filesystem::path& pipe, media::PictureSize size) {
  if (mkfifo(pipe.c_str(), 0660) != 0 && errno != EEXIST)
    return fail("{}: cannot make a pipe: {}", pipe.string(), last_error());
  std::error_code ignored;
  if (!std::filesystem::is_fifo(pipe, ignored)) return fail("{}: exists, and is not a pipe", pipe.string());
  return std::make_unique<RawOutput>(pipe, size);
}

}  // namespace sidelink::node
