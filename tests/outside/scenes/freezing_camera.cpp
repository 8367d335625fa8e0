// Preloaded into a car, this makes /dev/zero an uncompressed V4L2 camera that films noise.
// FROZEN is "FROM UNTIL": between those Unix times, in milliseconds, it repeats its last picture.

#include <dlfcn.h>
#include <linux/videodev2.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <cstdarg>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <random>

namespace {

constexpr uint32_t kWidth = 320, kHeight = 192, kFps = 30, kBuffers = 4;
constexpr uint32_t kPictureBytes = kWidth * kHeight * 3 / 2;
using Picture = std::array<uint8_t, kPictureBytes>;

struct Camera {
  int file = -1;
  uint32_t sequence = 0;
  Picture picture{};
  std::array<uint8_t*, kBuffers> buffers{};
  std::deque<uint32_t> queued;
  std::minstd_rand noise;  // NOLINT(cert-msc32-c,cert-msc51-cpp): any noise will do
};

Camera& camera() {
  static Camera only;
  return only;
}

int refuse(int error) {
  errno = error;
  return -1;
}

bool frozen() {
  char* text = std::getenv("FROZEN");  // NOLINT(concurrency-mt-unsafe): nothing sets it
  if (text == nullptr) std::abort();
  const std::chrono::milliseconds from(std::strtoll(text, &text, 10));
  const std::chrono::milliseconds until(std::strtoll(text, &text, 10));
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return now >= from && now < until;
}

// The device becomes a timer, so that waiting for it to be readable waits for the next picture.
int adopt(int file, v4l2_capability& capability) {
  struct stat device {};
  if (fstat(file, &device) != 0 || device.st_rdev != makedev(1, 5)) return refuse(ENOTTY);
  const int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
  const timespec period{.tv_sec = 0, .tv_nsec = 1'000'000'000 / kFps};
  const itimerspec rhythm{.it_interval = period, .it_value = period};
  timerfd_settime(timer, 0, &rhythm, nullptr);
  camera().file = dup2(timer, file);
  close(timer);
  camera().queued.clear();
  capability = {};
  capability.capabilities = V4L2_CAP_VIDEO_CAPTURE | V4L2_CAP_STREAMING;
  return 0;
}

int describe(v4l2_pix_format& format) {
  format = {};
  format.width = format.bytesperline = kWidth;
  format.height = kHeight;
  format.pixelformat = V4L2_PIX_FMT_YUV420;
  format.field = V4L2_FIELD_NONE;
  format.sizeimage = kPictureBytes;
  return 0;
}

int take_picture(v4l2_buffer& buffer) {
  Camera& state = camera();
  uint64_t ticks = 0;
  if (state.queued.empty() || read(state.file, &ticks, sizeof ticks) < 0) return refuse(EAGAIN);
  if (!frozen())
    std::ranges::generate(state.picture, [&] { return static_cast<uint8_t>(120 + state.noise() % 16); });
  buffer.index = state.queued.front();
  state.queued.pop_front();
  std::ranges::copy(state.picture, state.buffers.at(buffer.index));
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  buffer.timestamp = {.tv_sec = now.tv_sec, .tv_usec = now.tv_nsec / 1000};
  buffer.flags = V4L2_BUF_FLAG_TIMESTAMP_MONOTONIC;
  buffer.field = V4L2_FIELD_NONE;
  buffer.bytesused = buffer.length = kPictureBytes;
  buffer.sequence = state.sequence++;
  return 0;
}

int answer(uint32_t request, void* argument) {
  auto* const buffer = static_cast<v4l2_buffer*>(argument);
  switch (request) {
    case VIDIOC_ENUM_FMT: {
      auto* const format = static_cast<v4l2_fmtdesc*>(argument);
      format->pixelformat = V4L2_PIX_FMT_YUV420;
      return format->index == 0 ? 0 : refuse(EINVAL);
    }
    case VIDIOC_G_FMT:
    case VIDIOC_S_FMT:
    case VIDIOC_TRY_FMT:
      return describe(static_cast<v4l2_format*>(argument)->fmt.pix);
    case VIDIOC_REQBUFS:
      static_cast<v4l2_requestbuffers*>(argument)->count = kBuffers;
      return 0;
    case VIDIOC_QUERYBUF:
      buffer->length = kPictureBytes;
      buffer->m.offset = buffer->index;
      return 0;
    case VIDIOC_QBUF:
      camera().queued.push_back(buffer->index);
      return 0;
    case VIDIOC_DQBUF:
      return take_picture(*buffer);
    case VIDIOC_STREAMON:
    case VIDIOC_STREAMOFF:
      return 0;
    default:
      return refuse(ENOTTY);
  }
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved
extern "C" int ioctl(int file, unsigned long request, ...) noexcept {
  va_list rest;
  va_start(rest, request);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  if (static_cast<uint32_t>(request) == VIDIOC_QUERYCAP)
    return adopt(file, *static_cast<v4l2_capability*>(argument));
  if (file == camera().file) return answer(static_cast<uint32_t>(request), argument);
  return static_cast<int>(syscall(SYS_ioctl, file, request, argument));
}

extern "C" void* mmap(void* address, size_t size, int protection, int flags, int file,
                      off_t offset) noexcept {
  static auto* const real = reinterpret_cast<decltype(&mmap)>(dlsym(RTLD_NEXT, "mmap"));
  if (file < 0 || file != camera().file) return real(address, size, protection, flags, file, offset);
  void* memory = real(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  camera().buffers.at(static_cast<size_t>(offset)) = static_cast<uint8_t*>(memory);
  return memory;
}

extern "C" void* mmap64(void* address, size_t size, int protection, int flags, int file,
                        off_t offset) noexcept {
  return mmap(address, size, protection, flags, file, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
