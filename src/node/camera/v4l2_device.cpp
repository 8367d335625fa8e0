#include "node/camera/v4l2_device.h"

#include <fcntl.h>
#include <linux/videodev2.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <cmath>

#include "node/io/clock.h"

namespace sidelink::node {
namespace {

constexpr uint32_t kBuffers = 4;
constexpr uint32_t kListedMax = 256;
constexpr uint32_t kSideMax = 16'384;
constexpr Duration kStampAgeMax = 1h;

// The argument of the calls on a buffer, of either type.
struct BufferQuery {
  BufferQuery(uint32_t type, uint32_t index) {
    buffer = {.index = index, .type = type, .memory = V4L2_MEMORY_MMAP};
    if (!V4L2_TYPE_IS_MULTIPLANAR(type)) return;
    buffer.m.planes = planes.data();
    buffer.length = planes.size();
  }
  BufferQuery(const BufferQuery&) = delete;

  v4l2_plane plane(size_t index) const {
    if (V4L2_TYPE_IS_MULTIPLANAR(buffer.type)) return planes[index];
    return {.bytesused = buffer.bytesused, .length = buffer.length, .m = {.mem_offset = buffer.m.offset}};
  }

  v4l2_buffer buffer{};
  std::array<v4l2_plane, VIDEO_MAX_PLANES> planes{};
};

// A driver that flags its timestamps as monotonic is believed, however old they are. For one that does not,
// or whose stamp is in that clock's future, the clock is the one that reads nearest to it. A timestamp in the
// future of that clock is of no use.
std::optional<Instant> to_system(const v4l2_buffer& buffer) {
  const timeval& stamp = buffer.timestamp;
  const bool flagged = (buffer.flags & V4L2_BUF_FLAG_TIMESTAMP_MASK) == V4L2_BUF_FLAG_TIMESTAMP_MONOTONIC;
  if (stamp.tv_sec == 0) return std::nullopt;
  const auto steady = std::chrono::steady_clock::now();
  const auto seconds_since = [&stamp](clockid_t clock) {
    timespec reading{};
    clock_gettime(clock, &reading);
    const auto seconds = [](auto whole, double part) { return static_cast<double>(whole) + part; };
    return seconds(reading.tv_sec, 1e-9 * reading.tv_nsec) - seconds(stamp.tv_sec, 1e-6 * stamp.tv_usec);
  };
  double since_s = seconds_since(CLOCK_MONOTONIC);
  if (!flagged || since_s < 0) {
    since_s = std::ranges::min({since_s, seconds_since(CLOCK_BOOTTIME), seconds_since(CLOCK_REALTIME)}, {},
                               [](double each) { return std::abs(each); });
    if (since_s < 0 || since_s >= to_seconds(kStampAgeMax)) return std::nullopt;
  }
  return from_steady(steady - from_seconds(since_s));
}

template <typename Format>
media::ColourMatrix matrix_of(const Format& format) {
  const uint32_t encoding = format.ycbcr_enc == V4L2_YCBCR_ENC_DEFAULT
                                ? static_cast<uint32_t>(V4L2_MAP_YCBCR_ENC_DEFAULT(format.colorspace))
                                : format.ycbcr_enc;
  if (encoding == V4L2_YCBCR_ENC_709 || encoding == V4L2_YCBCR_ENC_XV709) return media::ColourMatrix::kBt709;
  return encoding == V4L2_YCBCR_ENC_BT2020 ? media::ColourMatrix::kBt2020 : media::ColourMatrix::kBt601;
}

int within(int wanted, uint32_t least, uint32_t most, uint32_t step) {
  const uint32_t side = std::max(least, std::min<uint32_t>(wanted, most));
  return static_cast<int>(std::min(side - (side - least) % std::max(step, 1U), kSideMax));
}

double rate_of_interval(const v4l2_fract& interval) {
  return interval.numerator == 0 ? 0 : static_cast<double>(interval.denominator) / interval.numerator;
}

}  // namespace

Result<std::unique_ptr<V4l2Device>> V4l2Device::open(const std::string& path,
                                                     const media::PictureFormat& wanted) {
  Descriptor opened(::open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!opened) return fail("{}", last_error());
  std::unique_ptr<V4l2Device> device(new V4l2Device(std::move(opened)));
  const Result<> started = device->find_type()
                               .and_then([&] { return device->list_modes(wanted); })
                               .and_then([&](const std::vector<V4l2Mode>& modes) {
                                 return device->set_mode(best_mode(modes, wanted));
                               })
                               .and_then([&] { return device->start(); });
  if (!started) return fail(started.error());
  return device;
}

V4l2Device::~V4l2Device() {
  if (!buffers_.empty()) ask(VIDIOC_STREAMOFF, &type_);
  for (const auto& planes : buffers_)
    for (const std::span<uint8_t> plane : planes) munmap(plane.data(), plane.size());
}

bool V4l2Device::ask(unsigned long request, void* argument) const {
  while (ioctl(device_.get(), request, argument) != 0)
    if (errno != EINTR) return false;
  return true;
}

bool V4l2Device::multi_planar() const { return type_ == V4L2_BUF_TYPE_VIDEO_CAPTURE_MPLANE; }

Result<> V4l2Device::find_type() {
  v4l2_capability about{};
  if (!ask(VIDIOC_QUERYCAP, &about)) return fail("not a V4L2 camera: VIDIOC_QUERYCAP: {}", last_error());
  const uint32_t can =
      (about.capabilities & V4L2_CAP_DEVICE_CAPS) != 0 ? about.device_caps : about.capabilities;
  if ((can & (V4L2_CAP_VIDEO_CAPTURE | V4L2_CAP_VIDEO_CAPTURE_MPLANE)) == 0 ||
      (can & V4L2_CAP_STREAMING) == 0)
    return fail("this device captures no video; a camera often has another beside it that does");
  type_ =
      (can & V4L2_CAP_VIDEO_CAPTURE) != 0 ? V4L2_BUF_TYPE_VIDEO_CAPTURE : V4L2_BUF_TYPE_VIDEO_CAPTURE_MPLANE;
  return {};
}

// A driver that lists no formats, sizes or rates is taken to have the ones that we want.
Result<std::vector<V4l2Mode>> V4l2Device::list_modes(const media::PictureFormat& wanted) const {
  std::vector<V4l2Mode> modes;
  std::string others;
  for (v4l2_fmtdesc format{.type = type_}; format.index < kListedMax && ask(VIDIOC_ENUM_FMT, &format);
       ++format.index) {
    if (!is_readable(format.pixelformat)) {
      others += " " + name_of_format(format.pixelformat);
      continue;
    }
    v4l2_frmsizeenum size{.pixel_format = format.pixelformat};
    for (; size.index < kListedMax && ask(VIDIOC_ENUM_FRAMESIZES, &size); ++size.index) {
      const v4l2_frmsize_discrete one = size.discrete;
      const v4l2_frmsize_stepwise range =
          size.type == V4L2_FRMSIZE_TYPE_DISCRETE
              ? v4l2_frmsize_stepwise{one.width, one.width, 1, one.height, one.height, 1}
              : size.stepwise;
      modes.push_back({format.pixelformat,
                       within(wanted.size.width, range.min_width, range.max_width, range.step_width),
                       within(wanted.size.height, range.min_height, range.max_height, range.step_height)});
    }
    if (size.index == 0) modes.push_back({format.pixelformat, wanted.size.width, wanted.size.height});
  }
  std::erase_if(modes, [](const V4l2Mode& mode) { return mode.width == 0 || mode.height == 0; });
  if (modes.empty() && others.empty())
    modes.push_back({V4L2_PIX_FMT_YUYV, wanted.size.width, wanted.size.height});
  if (modes.empty()) return fail("it gives no YUV, RGB, MJPEG, H.264 or H.265, but only:{}", others);
  for (V4l2Mode& mode : modes) mode.fps = rate_of(mode, wanted.fps);
  return modes;
}

// The lowest that is enough, or else the highest.
double V4l2Device::rate_of(const V4l2Mode& mode, double wanted) const {
  std::vector<double> rates;
  v4l2_frmivalenum interval{.pixel_format = mode.pixel_format,
                            .width = static_cast<uint32_t>(mode.width),
                            .height = static_cast<uint32_t>(mode.height)};
  for (; interval.index < kListedMax && ask(VIDIOC_ENUM_FRAMEINTERVALS, &interval); ++interval.index)
    rates.push_back(interval.type == V4L2_FRMIVAL_TYPE_DISCRETE
                        ? rate_of_interval(interval.discrete)
                        : std::min(wanted, rate_of_interval(interval.stepwise.min)));
  if (rates.empty()) return wanted;
  return std::ranges::max(rates, {}, [wanted](double rate) {
    return std::pair(std::min(std::round(rate), std::round(wanted)), -rate);
  });
}

// The driver answers with the nearest that it has.
Result<> V4l2Device::set_mode(const V4l2Mode& mode) {
  v4l2_format format{.type = type_};
  const auto request = [&mode](auto& pix) {
    pix.width = mode.width;
    pix.height = mode.height;
    pix.pixelformat = mode.pixel_format;
    pix.field = V4L2_FIELD_NONE;
  };
  const auto answer = [this](const auto& pix) {
    mode_ = {pix.pixelformat, static_cast<int>(std::min(pix.width, kSideMax)),
             static_cast<int>(std::min(pix.height, kSideMax))};
    signal_.matrix = matrix_of(pix);
    signal_.full_range =
        pix.quantization == V4L2_QUANTIZATION_FULL_RANGE ||
        (pix.quantization == V4L2_QUANTIZATION_DEFAULT && pix.colorspace == V4L2_COLORSPACE_JPEG);
    if (pix.field == V4L2_FIELD_ALTERNATE || pix.field == V4L2_FIELD_TOP || pix.field == V4L2_FIELD_BOTTOM)
      signal_.pixel_aspect = 0.5;  // each row stands for two
  };
  multi_planar() ? request(format.fmt.pix_mp) : request(format.fmt.pix);
  if (!ask(VIDIOC_S_FMT, &format))
    return fail("cannot set {} at {}x{}: {}", name_of_format(mode.pixel_format), mode.width, mode.height,
                errno == EBUSY ? "another program is using the camera" : last_error());
  multi_planar() ? answer(format.fmt.pix_mp) : answer(format.fmt.pix);
  for (int i = 0;
       i < (multi_planar() ? std::clamp<int>(format.fmt.pix_mp.num_planes, 1, VIDEO_MAX_PLANES) : 1); ++i)
    strides_.push_back(static_cast<int>(
        std::min(multi_planar() ? format.fmt.pix_mp.plane_fmt[i].bytesperline : format.fmt.pix.bytesperline,
                 4 * kSideMax)));
  if (!is_readable(mode_.pixel_format))
    return fail("it insists on {}, which we cannot read", name_of_format(mode_.pixel_format));

  if (const uint32_t field = multi_planar() ? format.fmt.pix_mp.field : format.fmt.pix.field;
      field == V4L2_FIELD_SEQ_TB || field == V4L2_FIELD_SEQ_BT)
    return fail("it insists on two fields one above the other, which would show the road twice");

  // Not every driver has these two.
  v4l2_streamparm rate{.type = type_};
  rate.parm.capture.timeperframe = {1000, static_cast<uint32_t>(std::lround(1000 * mode.fps))};
  ask(VIDIOC_S_PARM, &rate);
  if (v4l2_cropcap shape{.type = type_};
      ask(VIDIOC_CROPCAP, &shape) && shape.pixelaspect.denominator != 0 && shape.pixelaspect.numerator != 0)
    signal_.pixel_aspect *= rate_of_interval(shape.pixelaspect);  // given as height over width
  return {};
}

Result<> V4l2Device::start() {
  v4l2_requestbuffers request{.count = kBuffers, .type = type_, .memory = V4L2_MEMORY_MMAP};
  if (!ask(VIDIOC_REQBUFS, &request)) return fail("it gives no buffers: {}", last_error());
  for (uint32_t index = 0; index < std::min(request.count, kListedMax); ++index) {
    BufferQuery query(type_, index);
    if (!ask(VIDIOC_QUERYBUF, &query.buffer)) return fail("it gives no buffers: {}", last_error());
    buffers_.emplace_back();
    for (size_t i = 0; i < strides_.size(); ++i) {
      const v4l2_plane plane = query.plane(i);
      void* memory = mmap64(nullptr, plane.length, PROT_READ | PROT_WRITE, MAP_SHARED, device_.get(),
                            plane.m.mem_offset);
      if (memory == MAP_FAILED) return fail("cannot map its buffers: {}", last_error());
      buffers_.back().emplace_back(static_cast<uint8_t*>(memory), plane.length);
    }
    if (Result<> queued = give_back(index); !queued) return queued;
  }
  if (ask(VIDIOC_STREAMON, &type_)) return {};
  return fail("it does not start: {}",
              errno == ENOSPC ? "its USB bus has too little bandwidth left" : last_error());
}

Result<std::optional<V4l2Buffer>> V4l2Device::dequeue() {
  BufferQuery query(type_, 0);
  const v4l2_buffer& filled = query.buffer;
  if (!ask(VIDIOC_DQBUF, &query.buffer)) {
    if (errno == EAGAIN) return std::nullopt;
    return fail("{}", errno == ENODEV ? "the camera was unplugged" : last_error());
  }
  if (filled.index >= buffers_.size()) return fail("the driver filled a buffer that it never gave");
  // Some drivers give every buffer the time at which they were started.
  const std::pair<int64_t, int64_t> stamp{filled.timestamp.tv_sec, filled.timestamp.tv_usec};
  const bool frozen = std::exchange(stamp_last_, stamp) == stamp;
  V4l2Buffer buffer{filled.index, filled.sequence, frozen ? std::nullopt : to_system(filled),
                    (filled.flags & V4L2_BUF_FLAG_ERROR) != 0};
  for (size_t i = 0; i < strides_.size(); ++i) {
    const v4l2_plane plane = query.plane(i);
    const ByteView mapped = buffers_[filled.index][i];
    const ByteView used = mapped.first(std::min<size_t>(plane.bytesused, mapped.size()));
    buffer.memory.push_back({used.subspan(std::min<size_t>(plane.data_offset, used.size())), strides_[i]});
  }
  return buffer;
}

Result<> V4l2Device::give_back(uint32_t index) {
  BufferQuery query(type_, index);
  if (multi_planar()) query.buffer.length = strides_.size();
  if (ask(VIDIOC_QBUF, &query.buffer)) return {};
  return fail("{}", errno == ENODEV ? "the camera was unplugged" : last_error());
}

}  // namespace sidelink::node
