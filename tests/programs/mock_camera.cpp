// Preloaded into a program, this makes /dev/full a V4L2 camera of one mode, with a frame each 1/30 s of the
// monotonic clock. MOCK_CAMERA is "FOURCC WIDTH HEIGHT STRIDE PLANES FOLDER"; with 0 planes it is
// single-planar. FOLDER/picture is what it sees. If FOLDER/picture-1, picture-2 and so on are there too, of
// the same size, it goes round them by the count of those intervals. A file FOLDER/late, damaged, frozen,
// noiseless, silent, stuck or unplugged makes it so. With FOLDER/unwritten its buffers keep their old
// pictures, and with FOLDER/unstamped every buffer bears the time of the start.
// FOLDER/blemished damages one picture, and is removed.
// With FOLDER/wall the stamps are on the wall clock, and are not flagged as monotonic.
// With FOLDER/ahead the stamps lie in the future, with slow it takes 1.5 ms to hand a buffer over, and with
// stacked it insists on two fields, one above the other.
// With FOLDER/noisy every row has fresh noise, and with counting bytes 2 and 0 hold a sensor's count.
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/videodev2.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <fstream>
#include <map>
#include <random>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

namespace {

constexpr long kIntervalNs = 33'333'333;
constexpr long kSecondNs = 1'000'000'000;
constexpr long kLateNs = 80'000'000;
constexpr uint32_t kPlanesMax = 2;
constexpr uint32_t kNoiseBits = 24;

template <typename Function>
Function* real(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

long now_ns(clockid_t clock = CLOCK_MONOTONIC) {
  timespec now{};
  clock_gettime(clock, &now);
  return now.tv_sec * kSecondNs + now.tv_nsec;
}

int refuse(int error) {
  errno = error;
  return -1;
}

struct Camera {
  Camera() {
    std::string name;
    const char* mode = std::getenv("MOCK_CAMERA");
    if (mode == nullptr) std::abort();
    std::istringstream(mode) >> name >> width >> height >> stride >> planes >> folder;
    format = v4l2_fourcc(name[0], name[1], name[2], name[3]);
    for (std::ifstream file(folder + "/picture"); file;
         file = std::ifstream(folder + "/picture-" + std::to_string(pictures.size()))) {
      std::ostringstream all;
      all << file.rdbuf();
      pictures.push_back(all.str());
    }
    picture = pictures.at(0);
  }

  bool is(const char* fault) const { return access((folder + "/" + fault).c_str(), F_OK) == 0; }
  uint32_t type() const {
    return planes > 0 ? V4L2_BUF_TYPE_VIDEO_CAPTURE_MPLANE : V4L2_BUF_TYPE_VIDEO_CAPTURE;
  }

  // With two planes, the first is brightness.
  std::string_view plane(uint32_t index) const {
    const size_t first = planes == 2 ? size_t{stride} * height : picture.size();
    return index == 0 ? picture.substr(0, first) : picture.substr(first);
  }

  int describe(v4l2_format& out) const {
    if (out.type != type()) return refuse(EINVAL);
    const auto size = static_cast<uint32_t>(picture.size());
    if (planes == 0)
      out.fmt.pix = {width,
                     height,
                     format,
                     is("stacked") ? V4L2_FIELD_SEQ_TB : V4L2_FIELD_NONE,
                     stride,
                     size,
                     V4L2_COLORSPACE_SMPTE170M};
    if (planes > 0)
      out.fmt.pix_mp = {.width = width,
                        .height = height,
                        .pixelformat = format,
                        .field = V4L2_FIELD_NONE,
                        .num_planes = static_cast<uint8_t>(planes)};
    for (uint32_t i = 0; i < planes; ++i)
      out.fmt.pix_mp.plane_fmt[i] = {static_cast<uint32_t>(plane(i).size()), stride};
    return 0;
  }

  int describe(v4l2_buffer& out) const {
    if (out.type != type() || out.length < planes) return refuse(EINVAL);
    out.memory = V4L2_MEMORY_MMAP;
    if (planes == 0) out.m.offset = out.index * kPlanesMax;
    out.length = planes > 0 ? planes : picture.size();
    out.bytesused = picture.size();
    for (uint32_t i = 0; i < planes; ++i) {
      const auto size = static_cast<uint32_t>(plane(i).size());
      out.m.planes[i] = {.bytesused = size, .length = size, .m = {.mem_offset = out.index * kPlanesMax + i}};
    }
    return 0;
  }

  // A sensor's noise makes each picture new. Here some samples in the middle count frames. A real
  // driver fills a buffer before its timestamp, so we copy no more than we must after that.
  void expose(uint32_t buffer) {
    if (std::exchange(exposed[buffer], picture.data()) != picture.data())
      for (uint32_t i = 0; i < std::max(planes, 1U); ++i)
        plane(i).copy(memory.at(buffer * kPlanesMax + i), plane(i).size());
    if (format == V4L2_PIX_FMT_MJPEG || is("noiseless")) return;
    char* samples = memory.at(buffer * kPlanesMax);
    if (is("counting")) {
      samples[0] = static_cast<char>(sequence);
      samples[2] = static_cast<char>(sequence >> 8);
    }
    for (size_t at = 0, end = is("noisy") ? size_t{stride} * height : 0; at < end; at += 7)
      samples[at] = static_cast<char>(picture[at] ^ (noise() >> 8 & 1));
    const size_t middle = size_t{stride} * (height / 2);
    for (uint32_t bit = 0; bit < kNoiseBits; ++bit)
      memory.at(buffer * kPlanesMax)[middle + bit] =
          static_cast<char>(picture[middle + bit] ^ (is("frozen") ? 0 : sequence >> bit & 1));
  }

  // The timer is readable while a filled buffer waits.
  int arm() const {
    const itimerspec due{.it_value = {next_ns / kSecondNs, next_ns % kSecondNs}};
    return timerfd_settime(timer, TFD_TIMER_ABSTIME, &due, nullptr);
  }

  int dequeue(v4l2_buffer& out) {
    while (is("stuck")) usleep(10'000);
    if (is("slow")) usleep(1500);
    if (is("unplugged")) return refuse(ENODEV);
    const long now = now_ns();
    if (now < next_ns || queued.empty()) return refuse(EAGAIN);
    const long stamp = next_ns - (is("late") ? kLateNs : 0);
    next_ns += kIntervalNs;
    while (now - next_ns > kIntervalNs * std::ssize(queued)) next_ns += kIntervalNs;
    arm();
    if (is("silent")) return refuse(EAGAIN);
    out.index = queued.front();
    queued.pop_front();
    if (!is("frozen")) picture = pictures[stamp / kIntervalNs % pictures.size()];
    if (!is("unwritten")) expose(out.index);
    out.flags = V4L2_BUF_FLAG_TIMESTAMP_MONOTONIC |
                (is("damaged") || unlink((folder + "/blemished").c_str()) == 0 ? V4L2_BUF_FLAG_ERROR : 0);
    out.field = V4L2_FIELD_NONE;
    out.sequence = sequence++;
    const long told = is("unstamped") ? began_ns : stamp + (is("ahead") ? kIntervalNs / 2 : 0);
    const long stamped = told + (is("wall") ? now_ns(CLOCK_REALTIME) - now_ns() : 0);
    out.timestamp = {stamped / kSecondNs, stamped % kSecondNs / 1000};
    if (is("wall")) out.flags &= ~V4L2_BUF_FLAG_TIMESTAMP_MASK;
    return describe(out);
  }

  int list(unsigned request, void* argument) const {
    auto* kind = static_cast<v4l2_fmtdesc*>(argument);
    auto* size = static_cast<v4l2_frmsizeenum*>(argument);
    auto* rate = static_cast<v4l2_frmivalenum*>(argument);
    if (kind->index > 0 || (request == VIDIOC_ENUM_FMT && kind->type != type())) return refuse(EINVAL);
    if (request == VIDIOC_ENUM_FMT) kind->pixelformat = format;
    if (request == VIDIOC_ENUM_FRAMESIZES) {
      size->type = V4L2_FRMSIZE_TYPE_DISCRETE;
      size->discrete = {width, height};
    }
    if (request == VIDIOC_ENUM_FRAMEINTERVALS) {
      rate->type = V4L2_FRMIVAL_TYPE_DISCRETE;
      rate->discrete = {1, 30};
    }
    return 0;
  }

  int answer(unsigned request, void* argument) {
    switch (request) {
      case VIDIOC_QUERYCAP:
        *static_cast<v4l2_capability*>(argument) = {
            .capabilities = static_cast<uint32_t>(
                V4L2_CAP_STREAMING | (planes > 0 ? V4L2_CAP_VIDEO_CAPTURE_MPLANE : V4L2_CAP_VIDEO_CAPTURE))};
        return is("unplugged") ? refuse(ENODEV) : 0;
      case VIDIOC_ENUM_FMT:
      case VIDIOC_ENUM_FRAMESIZES:
      case VIDIOC_ENUM_FRAMEINTERVALS:
        return list(request, argument);
      case VIDIOC_G_FMT:
      case VIDIOC_S_FMT:
      case VIDIOC_TRY_FMT:
        return describe(*static_cast<v4l2_format*>(argument));
      case VIDIOC_REQBUFS:
        queued.clear();
        return static_cast<v4l2_requestbuffers*>(argument)->memory == V4L2_MEMORY_MMAP ? 0 : refuse(EINVAL);
      case VIDIOC_QUERYBUF:
        return describe(*static_cast<v4l2_buffer*>(argument));
      case VIDIOC_QBUF:
        queued.push_back(static_cast<v4l2_buffer*>(argument)->index);
        return 0;
      case VIDIOC_DQBUF:
        return dequeue(*static_cast<v4l2_buffer*>(argument));
      case VIDIOC_STREAMON:
        next_ns = (now_ns() / kIntervalNs + 1) * kIntervalNs;
        return arm();
      case VIDIOC_STREAMOFF:
        return 0;
      default:
        return refuse(ENOTTY);
    }
  }

  uint32_t format = 0;
  uint32_t width = 0;
  uint32_t height = 0;
  uint32_t stride = 0;
  uint32_t planes = 0;
  std::string folder;
  std::vector<std::string> pictures;
  std::string_view picture;
  std::map<off64_t, char*> memory;          // of each buffer's planes, by offset
  std::map<uint32_t, const char*> exposed;  // the picture that each buffer holds
  std::deque<uint32_t> queued;
  long began_ns = now_ns();
  long next_ns = 0;
  uint32_t sequence = 0;
  std::minstd_rand noise;  // NOLINT(cert-msc32-c,cert-msc51-cpp): any noise will do
  static inline int timer = -1;
  static inline int duplicate = -1;
};

Camera& camera() {
  static Camera only;
  return only;
}

bool is_camera(int descriptor) {
  return descriptor >= 0 && (descriptor == Camera::timer || descriptor == Camera::duplicate);
}

int open_any(const char* path, int flags, mode_t mode) {
  if (std::strcmp(path, "/dev/full") != 0) return openat(AT_FDCWD, path, flags, mode);
  return Camera::timer = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
}

}  // namespace

// Under other names, so as not to clash with the C library's declarations.
extern "C" {
int mock_open(const char* path, int flags, mode_t mode) __asm__("open");
int mock_open64(const char* path, int flags, mode_t mode) __asm__("open64");
int mock_close(int descriptor) __asm__("close");
int mock_dup(int descriptor) __asm__("dup");
int mock_ioctl(int descriptor, unsigned long request, void* argument) __asm__("ioctl");
void* mock_mmap64(void* at, size_t size, int protection, int flags, int descriptor,
                  off64_t offset) __asm__("mmap64");
}

int mock_open(const char* path, int flags, mode_t mode) { return open_any(path, flags, mode); }
int mock_open64(const char* path, int flags, mode_t mode) { return open_any(path, flags, mode); }

int mock_dup(int descriptor) {
  const int duplicate = real<int(int)>("dup")(descriptor);
  if (is_camera(descriptor)) Camera::duplicate = duplicate;
  return duplicate;
}

int mock_close(int descriptor) {
  if (is_camera(descriptor)) (descriptor == Camera::timer ? Camera::timer : Camera::duplicate) = -1;
  return real<int(int)>("close")(descriptor);
}

int mock_ioctl(int descriptor, unsigned long request, void* argument) {
  if (is_camera(descriptor)) return camera().answer(request, argument);
  return real<int(int, unsigned long, void*)>("ioctl")(descriptor, request, argument);
}

void* mock_mmap64(void* at, size_t size, int protection, int flags, int descriptor, off64_t offset) {
  if (!is_camera(descriptor)) return mmap(at, size, protection, flags, descriptor, offset);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  camera().exposed.erase(offset / kPlanesMax);
  camera().memory[offset] = static_cast<char*>(memory);
  return memory;
}
