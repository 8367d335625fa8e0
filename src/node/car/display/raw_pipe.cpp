#include "node/car/display/raw_pipe.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "base/file.h"
#include "base/system_call.h"

namespace sidelink::node {
namespace {

constexpr size_t kHugePage = 2 << 20;
constexpr int kPipeBytesUsual = 1 << 20;  // the most that Linux allows, unless fs.pipe-max-size is raised

// Puts a new pipe in the place of one that has found its reader. So the next reader cannot come upon the
// middle of this one's stream, however quickly it follows. Where that is not allowed, the old pipe stays.
bool renew(const std::filesystem::path& path, const struct stat& was) {
  const std::string draft = path.string() + ".next";
  unlink(draft.c_str());
  if (mkfifo(draft.c_str(), 0600) == 0 && chown(draft.c_str(), was.st_uid, was.st_gid) == 0 &&
      chmod(draft.c_str(), was.st_mode & ACCESSPERMS) == 0 && rename(draft.c_str(), path.c_str()) == 0)
    return true;
  unlink(draft.c_str());
  return false;
}

}  // namespace

// As one huge page, if the kernel has any, a picture is mapped and unmapped in a fifth of the time.
Pages::Pages(size_t size)
    : mapped_(size + 2 * kHugePage),
      first_(mmap(nullptr, mapped_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
  require_call(first_ != MAP_FAILED, "cannot get memory for a picture");
  void* start = first_;
  size_t room = mapped_;
  bytes_ = {static_cast<uint8_t*>(std::align(kHugePage, size, start, room)), size};
  if (size > kHugePage / 4) madvise(start, room, MADV_HUGEPAGE);
  for (size_t at = 0; at < size; at += 4096) bytes_[at] = 0;
}

Pages::~Pages() { munmap(first_, mapped_); }

Result<> RawPipe::make(const std::filesystem::path& path) {
  struct stat found {};
  if (stat(path.c_str(), &found) == 0)
    return S_ISFIFO(found.st_mode) ? Result<>() : fail("{}: exists, and is not a pipe", path.string());
  if (mkfifo(path.c_str(), 0660) != 0) return fail("{}: cannot make a pipe: {}", path.string(), last_error());
  return {};
}

Result<std::optional<RawPipe>> RawPipe::open(const std::filesystem::path& path, size_t bytes_wanted) {
  if (const Result<> made = make(path); !made) return fail(made.error());
  RawPipe opened;
  opened.pipe_ = Descriptor(::open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  if (!opened.pipe_ && errno != ENXIO) return fail("{}: {}", path.string(), last_error());
  struct stat found {};
  if (!opened.pipe_ || fstat(opened.descriptor(), &found) != 0 || !S_ISFIFO(found.st_mode))
    return std::nullopt;
  opened.private_ = renew(path, found);
  // If a whole picture fits, the reader need not wait for the writer halfway.
  if (fcntl(opened.descriptor(), F_SETPIPE_SZ, static_cast<int>(bytes_wanted)) < 0)
    fcntl(opened.descriptor(), F_SETPIPE_SZ, kPipeBytesUsual);
  return opened;
}

bool RawPipe::reader_left() const {
  pollfd end{descriptor()};
  return poll(&end, 1, 0) > 0;
}

size_t RawPipe::write(ByteView pages) const {
  if (pages.empty()) return 0;
  const iovec all{const_cast<uint8_t*>(pages.data()), pages.size()};
  ssize_t written = vmsplice(descriptor(), &all, 1, SPLICE_F_NONBLOCK);
  // A sandbox may forbid that call.
  if (written < 0 && errno != EAGAIN) written = ::write(descriptor(), pages.data(), pages.size());
  return std::max<ssize_t>(written, 0);
}

size_t RawPipe::unread() const {
  int bytes = 0;
  return ioctl(descriptor(), FIONREAD, &bytes) == 0 ? bytes : 0;
}

size_t RawPipe::take_back() const {
  const Descriptor end(
      ::open(fmt::format("/proc/self/fd/{}", descriptor()).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  // To a sink that touches no byte, so that the reader has the least time to come first.
  const Descriptor sink(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  const size_t count = unread();
  if (const ssize_t taken = splice(end.get(), nullptr, sink.get(), nullptr, count, SPLICE_F_NONBLOCK);
      taken >= 0)
    return taken;
  Bytes copy(count);
  return std::max<ssize_t>(::read(end.get(), copy.data(), copy.size()), 0);
}

}  // namespace sidelink::node
