#include "media/vp8/encoder.h"

namespace sidelink::media::vp8 {

Result<ByteView> Encoder::encode(const Image& source, const Image* reference, int step) {
  const MacroblockCoder coder(step, reference);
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
  return writer_.finish();
}

}  // namespace sidelink::media::vp8
