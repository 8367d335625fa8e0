#include "node/camera/v4l2_format.h"

#include <libyuv/convert.h>
#include <linux/videodev2.h>

#include <cmath>

#include "media/decoding/slice_decoder.h"

namespace sidelink::node {
namespace {

enum class Packing : uint8_t { kPlanar, kSemiPlanar, kPacked, kGrey, kRgb, kJpeg, kInterFrame };
using enum Packing;

using RgbToI420 = int (*)(const uint8_t*, int, uint8_t*, int, uint8_t*, int, uint8_t*, int, int, int);

struct Format {
  uint32_t code;
  Packing packing;
  int pixel_bytes = 1;  // in the first plane
  int x_shift = 1;      // of colour's resolution
  int y_shift = 1;
  std::array<int, 3> order{0, 0, 1};  // the place of Y, Cb and Cr among what shares their memory
  RgbToI420 convert = nullptr;
};

constexpr std::array kCrFirst{0, 1, 0};

constexpr Format rgb(uint32_t code, int pixel_bytes, RgbToI420 convert) {
  return {.code = code, .packing = kRgb, .pixel_bytes = pixel_bytes, .convert = convert};
}

// Those that take the least work come first. libyuv names RGB from the top bit, and V4L2 from the first byte.
const std::array kFormats{
    Format{V4L2_PIX_FMT_YUV420, kPlanar},
    Format{V4L2_PIX_FMT_YUV420M, kPlanar},
    Format{V4L2_PIX_FMT_YVU420, kPlanar, 1, 1, 1, kCrFirst},
    Format{V4L2_PIX_FMT_YVU420M, kPlanar, 1, 1, 1, kCrFirst},
    Format{V4L2_PIX_FMT_NV12, kSemiPlanar},
    Format{V4L2_PIX_FMT_NV12M, kSemiPlanar},
    Format{V4L2_PIX_FMT_NV21, kSemiPlanar, 1, 1, 1, kCrFirst},
    Format{V4L2_PIX_FMT_NV21M, kSemiPlanar, 1, 1, 1, kCrFirst},
    Format{V4L2_PIX_FMT_YUV422P, kPlanar, 1, 1, 0},
    Format{V4L2_PIX_FMT_YUV422M, kPlanar, 1, 1, 0},
    Format{V4L2_PIX_FMT_NV16, kSemiPlanar, 1, 1, 0},
    Format{V4L2_PIX_FMT_NV16M, kSemiPlanar, 1, 1, 0},
    Format{V4L2_PIX_FMT_NV61, kSemiPlanar, 1, 1, 0, kCrFirst},
    Format{V4L2_PIX_FMT_NV61M, kSemiPlanar, 1, 1, 0, kCrFirst},
    Format{V4L2_PIX_FMT_YUYV, kPacked, 2, 1, 0, {0, 1, 3}},
    Format{V4L2_PIX_FMT_YVYU, kPacked, 2, 1, 0, {0, 3, 1}},
    Format{V4L2_PIX_FMT_UYVY, kPacked, 2, 1, 0, {1, 0, 2}},
    Format{V4L2_PIX_FMT_VYUY, kPacked, 2, 1, 0, {1, 2, 0}},
    Format{V4L2_PIX_FMT_YUV444M, kPlanar, 1, 0, 0},
    Format{V4L2_PIX_FMT_NV24, kSemiPlanar, 1, 0, 0},
    rgb(V4L2_PIX_FMT_XBGR32, 4, libyuv::ARGBToI420),
    rgb(V4L2_PIX_FMT_ABGR32, 4, libyuv::ARGBToI420),
    rgb(V4L2_PIX_FMT_BGR32, 4, libyuv::ARGBToI420),
    rgb(V4L2_PIX_FMT_XRGB32, 4, libyuv::BGRAToI420),
    rgb(V4L2_PIX_FMT_ARGB32, 4, libyuv::BGRAToI420),
    rgb(V4L2_PIX_FMT_RGB32, 4, libyuv::BGRAToI420),
    rgb(V4L2_PIX_FMT_RGBX32, 4, libyuv::ABGRToI420),
    rgb(V4L2_PIX_FMT_RGBA32, 4, libyuv::ABGRToI420),
    rgb(V4L2_PIX_FMT_BGR24, 3, libyuv::RGB24ToI420),
    rgb(V4L2_PIX_FMT_RGB24, 3, libyuv::RAWToI420),
    rgb(V4L2_PIX_FMT_RGB565, 2, libyuv::RGB565ToI420),
    Format{V4L2_PIX_FMT_MJPEG, kJpeg},
    Format{V4L2_PIX_FMT_JPEG, kJpeg},
    Format{V4L2_PIX_FMT_H264, kInterFrame},
    Format{V4L2_PIX_FMT_HEVC, kInterFrame},
    Format{V4L2_PIX_FMT_GREY, kGrey},
    Format{V4L2_PIX_FMT_Y16, kGrey, 2, 0, 0, {1}},
};

const Format* find_format(uint32_t code) {
  const auto* found = std::ranges::find(kFormats, code, &Format::code);
  return found == kFormats.end() ? nullptr : found;
}

// Hands out planes in turn: each from its own piece of memory, or else from what follows the last.
class PlaneReader {
 public:
  explicit PlaneReader(std::span<const V4l2Memory> memory) : memory_(memory), rest_(memory[0].bytes) {}

  media::RawPlane next(int stride, int width, int height, int step) {
    if (taken_ < memory_.size()) {
      rest_ = memory_[taken_].bytes;
      if (memory_[taken_].stride > 0) stride = memory_[taken_].stride;
    }
    ++taken_;
    const size_t size = static_cast<size_t>(stride) * height;
    ok_ = ok_ && stride >= width * step && rest_.size() + (stride - width * step) >= size;
    const media::RawPlane plane{rest_.data(), stride, width, height, step};
    rest_ = rest_.subspan(std::min(size, rest_.size()));
    return plane;
  }

  bool ok() const { return ok_; }

 private:
  std::span<const V4l2Memory> memory_;
  ByteView rest_;
  size_t taken_ = 0;
  bool ok_ = true;
};

media::RawPicture convert_rgb(const Format& format, const media::RawPlane& from, Bytes& scratch) {
  const int width = (from.width + 1) / 2;
  const int height = (from.height + 1) / 2;
  const size_t quarter = static_cast<size_t>(width) * height;
  scratch.resize(6 * quarter);
  uint8_t* cb = scratch.data() + 4 * quarter;
  format.convert(from.samples, from.stride, scratch.data(), 2 * width, cb, width, cb + quarter, width,
                 from.width, from.height);
  return {{{{scratch.data(), 2 * width, from.width, from.height},
            {cb, width, width, height},
            {cb + quarter, width, width, height}}}};
}

}  // namespace

bool is_readable(uint32_t pixel_format) {
  return find_format(pixel_format) != nullptr && (pixel_format != V4L2_PIX_FMT_HEVC || media::decodes_h265());
}

std::string name_of_format(uint32_t pixel_format) {
  std::string name;
  for (; pixel_format != 0; pixel_format >>= 8)
    if (const auto letter = static_cast<char>(pixel_format & 0x7f); letter > ' ') name += letter;
  return name;
}

V4l2Mode best_mode(const std::vector<V4l2Mode>& modes, const media::PictureFormat& wanted) {
  static constexpr double kRateEnough = 0.8;  // 25 a second serves for 30
  const auto merit = [&wanted](const V4l2Mode& mode) {
    const Format* format = find_format(mode.pixel_format);
    const media::PictureSize shown = media::fit_size(mode.width, mode.height, 1, wanted.size);
    return std::tuple(format->packing != kGrey, std::min(mode.fps / wanted.fps, kRateEnough),
                      shown.width * shown.height, std::min(std::round(mode.fps), std::round(wanted.fps)),
                      format->packing != kInterFrame, -static_cast<int64_t>(mode.width) * mode.height,
                      kFormats.data() - format, -mode.fps);
  };
  return std::ranges::max(modes, {}, merit);
}

Result<media::RawPicture> lay_out(const V4l2Mode& mode, std::span<const V4l2Memory> memory, Bytes& scratch) {
  const Format& format = *find_format(mode.pixel_format);
  const int width = (mode.width + format.x_shift) >> format.x_shift;  // of colour
  const int height = (mode.height + format.y_shift) >> format.y_shift;
  PlaneReader in(memory);
  media::RawPicture raw;
  auto& [y, cb, cr] = raw.planes;
  y = in.next(mode.width * format.pixel_bytes, mode.width, mode.height, format.pixel_bytes);
  const int stride = (y.stride + format.x_shift) >> format.x_shift;
  if (format.packing == kPlanar) {
    cb = in.next(stride, width, height, 1);
    cr = in.next(stride, width, height, 1);
    if (format.order == kCrFirst) std::swap(cb, cr);
  } else if (format.packing == kSemiPlanar) {
    cb = cr = in.next(2 * stride, width, height, 2);
  } else if (format.packing == kPacked) {
    cb = cr = {y.samples, y.stride, mode.width / 2, height, 4};
  }
  if (!in.ok()) return fail("withheld a picture that the driver had not filled");
  if (format.packing == kRgb) return convert_rgb(format, y, scratch);
  for (size_t i = 0; i < raw.planes.size(); ++i) raw.planes[i].skip = format.order[i];
  return raw;
}

}  // namespace sidelink::node
