#include "media/vp8/encoder.h"

#include <utility>

namespace sidelink::media::vp8 {

Result<ByteView> Encoder::encode(const Image& source, const Image* reference, const Tuning& tuning) {
  const MacroblockCoder coder(tuning, reference);
  const Header header = coder.header(source.size);
  canvas_.begin(source.size);
  writer_.begin(header);
  const Grid& grid = canvas_.grid();
  Pixels pixels;
  Levels levels;
  for (int column = 0; column < grid.columns(); ++column) {
    prefetch(source, {column, 0});
    if (reference != nullptr)
      for (const int row : {0, 1}) prefetch(*reference, {column, row});
  }
  for (Place place; place.row < grid.rows(); ++place.row) {
    writer_.begin_row(place.row);
    for (place.column = 0; place.column < grid.columns(); ++place.column) {
      prefetch(source, {place.column, place.row + 1});
      if (reference != nullptr) prefetch(*reference, {place.column, place.row + 2});
      fetch(source, place, pixels);
      coder.code_in_order(pixels, place, canvas_, levels);
      writer_.add(grid, place, levels);
    }
  }
  filter_owed_ = header.filter_level;
  return writer_.finish();
}

const Canvas& Encoder::reconstruct() {
  canvas_.filter(std::exchange(filter_owed_, 0));
  return canvas_;
}

}  // namespace sidelink::media::vp8
