#include "node/car/raw_output.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/descriptor.h"
#include "media/display/display.h"
#include "media/display/overlay.h"
#include "node/car/renderer.h"
#include "node/io/clock.h"

namespace sidelink::node {
namespace {

constexpr int kPipeBytes = 1 << 20;
constexpr int kPollMs = 100;

class RawOutput final : public Screen {
 public:
  RawOutput(std::filesystem::path path, media::PictureSize size)
      : path_(std::move(path)), size_(size), thread_([this](const std::stop_token& stop) { run(stop); }) {}

  Takes takes() const override { return Takes::kPictures; }

  bool show(const ReceivedFrame& frame, const media::Picture* picture) override {
    if (picture == nullptr)
      blank();
    else
      put({picture->size() == size_ ? *picture : media::scaled_with_bars(*picture, size_), frame.deadline});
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
    std::optional<media::Picture> picture;  // none: the view is lost
    Instant deadline = kNever;
  };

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
      const media::Picture picture = next.picture && !last ? std::move(*next.picture) : lost_view();
      if (!write_all(bytes_of("FRAME\n"), stop) || !write_all(picture.bytes(), stop)) pipe_ = Descriptor();
    }
  }

  bool connect(const std::stop_token& stop) {
    pipe_ = Descriptor(::open(path_.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));  // fails without a reader
    if (!pipe_) return false;
    // Smaller than a picture, so that pictures cannot queue up in it and go stale.
    fcntl(pipe_.get(), F_SETPIPE_SZ, std::min(kPipeBytes, size_.width * size_.height / 2));
    return write_all(
        bytes_of(fmt::format("YUV4MPEG2 W{} H{} F30:1 Ip A1:1 C420jpeg\n", size_.width, size_.height)), stop);
  }

  bool write_all(ByteView bytes, const std::stop_token& stop) const {
    while (!bytes.empty()) {
      const ssize_t written = ::write(pipe_.get(), bytes.data(), bytes.size());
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
