#include "media/decoding/jpeg_decoder.h"

#include <turbojpeg.h>

#include <cstdio>
#include <optional>

namespace sidelink::media {
namespace {

constexpr unsigned kPaddingMax = 32;

// How many bytes libjpeg skipped before a marker, if that is what it warns of.
std::optional<unsigned> skipped_bytes(const char* warning) {
  unsigned bytes = 0;
  if (std::sscanf(warning, "Corrupt JPEG data: %9u extraneous", &bytes) != 1) return std::nullopt;
  return bytes;
}

// Many cameras pad the data before a marker, with a few bytes of anything or with many zeros. libjpeg tells
// only of its first warning, which must then not hide that the picture was cut short.
bool only_padded(unsigned skipped, ByteView jpeg) {
  const auto is_padding = [](uint8_t byte) { return byte == 0 || byte == 0xff; };
  while (!jpeg.empty() && is_padding(jpeg.back())) jpeg = jpeg.first(jpeg.size() - 1);
  if (jpeg.size() < skipped + 2 || jpeg.back() != 0xd9 || jpeg[jpeg.size() - 2] != 0xff) return false;
  const ByteView data = jpeg.first(jpeg.size() - 2);
  return std::ranges::all_of(data.last(skipped - std::min(skipped, kPaddingMax)), is_padding);
}

// libjpeg makes a picture of half or a quarter of the size for much less work.
int divisor_for(int width, int height, PictureSize most) {
  const PictureSize fitted = fit_size(width, height, 1, most);
  for (const int divisor : {4, 2})
    if (width % (2 * divisor) == 0 && height % (2 * divisor) == 0 && width / divisor >= fitted.width &&
        height / divisor >= fitted.height)
      return divisor;
  return 1;
}

}  // namespace

JpegDecoder::JpegDecoder(PictureSize most)
    : handle_(tjInitDecompress(), tjDestroy), most_(most), fitter_(most) {
  SIDELINK_ASSERT(handle_ != nullptr);
}

Result<const Picture*> JpegDecoder::decode(ByteView jpeg) {
  const auto check = [&](int status) -> Result<> {
    if (status == 0) return {};
    const bool warning = tjGetErrorCode(handle_.get()) == TJERR_WARNING;
    const char* text = tjGetErrorStr2(handle_.get());
    const std::optional<unsigned> skipped = warning ? skipped_bytes(text) : std::nullopt;
    if (skipped && only_padded(*skipped, jpeg)) return {};
    const Error error{skipped > kPaddingMax ? std::string(kJpegHasExcess)
                                            : fmt::format("withheld a damaged picture: {}", text)};
    // The decoder may have stopped midway, so it is replaced.
    handle_.reset(tjInitDecompress());
    return fail(error);
  };
  int width = 0;
  int height = 0;
  int sampling = 0;
  int colours = 0;
  const Result<> header = check(
      tjDecompressHeader3(handle_.get(), jpeg.data(), jpeg.size(), &width, &height, &sampling, &colours));
  if (!header) return fail(header.error());
  if (std::min(width, height) < 1 || sampling < 0 || (colours != TJCS_YCbCr && colours != TJCS_GRAY))
    return fail("a JPEG picture must be YCbCr or grey");
  if (const Result<> bounded = check_coded_size(width, height); !bounded) return fail(bounded.error());
  const int divisor = divisor_for(width, height, most_);
  width /= divisor;
  height /= divisor;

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
