#include "media/decoding/jpeg_decoder.h"

#include <turbojpeg.h>

#include <cstdio>

namespace sidelink::media {
namespace {

constexpr int kSideMax = 8192;
constexpr unsigned kPaddingMax = 32;

// Many cameras pad the data before a marker. libjpeg tells only of its first warning, which must then not
// hide that the picture was cut short.
bool only_padded(const char* warning, ByteView jpeg) {
  unsigned bytes = 0;
  if (std::sscanf(warning, "Corrupt JPEG data: %9u extraneous", &bytes) != 1) return false;
  while (!jpeg.empty() && (jpeg.back() == 0 || jpeg.back() == 0xff)) jpeg = jpeg.first(jpeg.size() - 1);
  const bool ended = jpeg.size() > 3 && jpeg.back() == 0xd9 && jpeg[jpeg.size() - 2] == 0xff;
  return ended && (bytes <= kPaddingMax || jpeg[jpeg.size() - 3] == 0);
}

}  // namespace

JpegDecoder::JpegDecoder(PictureSize most) : handle_(tjInitDecompress(), tjDestroy), fitter_(most) {
  SIDELINK_ASSERT(handle_ != nullptr);
}

Result<const Picture*> JpegDecoder::decode(ByteView jpeg) {
  const auto check = [&](int status) -> Result<> {
    const bool warning = tjGetErrorCode(handle_.get()) == TJERR_WARNING;
    const char* text = status == 0 ? "" : tjGetErrorStr2(handle_.get());
    if (status == 0 || (warning && only_padded(text, jpeg))) return {};
    Error error{fmt::format("withheld a damaged picture: {}", text)};
    handle_.reset(tjInitDecompress());  // it may have stopped midway
    return fail(error);
  };
  int width = 0;
  int height = 0;
  int sampling = 0;
  int colours = 0;
  const Result<> header = check(
      tjDecompressHeader3(handle_.get(), jpeg.data(), jpeg.size(), &width, &height, &sampling, &colours));
  if (!header) return fail(header.error());
  if (std::min(width, height) < 1 || std::max(width, height) > kSideMax || sampling < 0 ||
      (colours != TJCS_YCbCr && colours != TJCS_GRAY))
    return fail("a JPEG picture must be YCbCr or grey, and at most {} on a side", kSideMax);

  RawPicture raw{.signal = {.full_range = true}};
  std::array<uint8_t*, Picture::kPlanes> planes{};
  for (int i = 0; i < (sampling == TJSAMP_GRAY ? 1 : Picture::kPlanes); ++i) {
    const int stride = tjPlaneWidth(i, width, sampling);
    const int rows = tjPlaneHeight(i, height, sampling);
    planes_[i].resize(static_cast<size_t>(stride) * rows);
    planes[i] = planes_[i].data();
    raw.planes[i] = {planes[i], stride, std::min(stride, width), std::min(rows, height)};
  }
  return check(tjDecompressToYUVPlanes(handle_.get(), jpeg.data(), jpeg.size(), planes.data(), width, nullptr,
                                       height, 0))
      .and_then([&] { return fitter_.fit(raw); });
}

}  // namespace sidelink::media
