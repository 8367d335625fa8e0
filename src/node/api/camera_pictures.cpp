#include "node/api/camera_pictures.h"

#include "node/api/calls.h"

namespace sidelink::api {
namespace {

constexpr int kStrideMax = 1 << 16;

Result<media::RawPicture> raw_of(const SidelinkPicture& given) {
  const int64_t format = number_in(given.format);
  const int64_t matrix = number_in(given.matrix);
  if (format > SIDELINK_YUYV) return fail("{} is not a format of pixels", format);
  if (matrix > SIDELINK_BT2020) return fail("{} is not a colour matrix", matrix);
  if (Result<> usable = media::check_size({given.width, given.height}); !usable) return fail(usable.error());

  struct Place {
    int plane, step, skip;
  };
  static constexpr Place kPlaces[][media::Picture::kPlanes] = {// of Y, U and V, in each format
                                                               {{0, 1, 0}, {1, 1, 0}, {2, 1, 0}},
                                                               {{0, 1, 0}, {1, 2, 0}, {1, 2, 1}},
                                                               {{0, 2, 0}, {0, 4, 1}, {0, 4, 3}}};
  static constexpr std::array kMatrices{media::ColourMatrix::kBt601, media::ColourMatrix::kBt709,
                                        media::ColourMatrix::kBt2020};
  media::RawPicture raw;
  raw.signal.full_range = given.full_range;
  raw.signal.matrix = kMatrices.at(matrix);
  for (int i = 0; i < media::Picture::kPlanes; ++i) {
    const auto [index, step, skip] = kPlaces[format][i];
    const SidelinkPlane& plane = given.planes[index];
    const int width = i == 0 ? given.width : given.width / 2;
    const int rows = index == 0 ? given.height : given.height / 2;
    if (plane.bytes == nullptr) return fail("plane {} is NULL", index);
    if (plane.stride < width * step || plane.stride > kStrideMax)
      return fail("the stride of plane {} must be from {} to {}, not {}", index, width * step, kStrideMax,
                  plane.stride);
    if (const size_t needed = (rows - 1) * plane.stride + width * step; plane.size < needed)
      return fail("plane {} needs {} bytes, and has {}", index, needed, plane.size);
    raw.planes[i] = {plane.bytes, plane.stride, width, rows, step, skip};
  }
  return raw;
}

bool suits_the_encoder(const media::RawPicture& raw) {
  const uint8_t* next = raw.planes[0].samples;
  for (const media::RawPlane& plane : raw.planes) {
    if (plane.samples != next || plane.stride != plane.width) return false;
    next += plane.width * plane.height;
  }
  return !raw.signal.full_range && raw.signal.matrix == media::ColourMatrix::kBt601;
}

}  // namespace

Result<media::Picture> picture_of(const SidelinkImage& image) {
  const media::PictureSize size{image.width, image.height};
  if (Result<> usable = media::check_size(size); !usable) return fail(usable.error());
  const size_t bytes = image.i420 == nullptr ? 0 : image.size;
  if (bytes != media::Picture::bytes_in(size))
    return fail("a {}x{} image has {} bytes, not {}", image.width, image.height,
                media::Picture::bytes_in(size), bytes);
  return media::Picture::borrow(size, const_cast<uint8_t*>(image.i420));
}

Result<media::Picture> take_picture(const SidelinkPicture& given, media::PictureFitter& fitter) {
  const Result<media::RawPicture> raw = raw_of(given);
  if (!raw) return fail(raw.error());
  if (suits_the_encoder(*raw))
    return media::Picture::borrow({given.width, given.height}, const_cast<uint8_t*>(given.planes[0].bytes));
  return fitter.fit(*raw).map([](const media::Picture* fitted) {
    auto picture = media::Picture::borrow(fitted->size(), const_cast<uint8_t*>(fitted->bytes().data()));
    picture.original = fitted->original;
    return picture;
  });
}

}  // namespace sidelink::api
