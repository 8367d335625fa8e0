#include "media/blocks/decoder.h"

namespace sidelink::media::blocks {
namespace {

void read_macroblock(RangeReader& reader, Model& model, const Surroundings& around, Macroblock& block,
                     Ends& ends, Levels& levels) {
  code_prediction(reader, model, around, block);
  code_pattern(reader, model, around, block);
  if (block.coded != 0) {
    clear(&levels, sizeof levels);
    code_levels(reader, model, around, block, ends, levels);
  }
}

}  // namespace

Result<> Decoder::decode(ByteView tile, PictureSize size, const Basis& basis) {
  if (Result<> able = check_processor(); !able) return able;
  RangeReader reader(tile);
  const Header header = code_header(reader, {});
  if (header.step < kStepMin) return fail("a tile has a step of {}", header.step);
  if (!header.key && !basis.image.exists()) return fail("a tile needs a reference, and its frame has none");
  canvas_.begin(size, header, basis);
  const Grid& grid = canvas_.grid();
  const Kernels& kernels = canvas_.kernels();
  Pixels pixels;
  Levels levels;
  Ends ends{};
  if (!header.key)
    for (int column = 0; column < grid.columns(); ++column)
      for (const int row : {0, 1}) basis.image.prefetch({column, row});
  for (Place place; place.row < grid.rows(); ++place.row) {
    if (place.row > 0) canvas_.begin_row(code_step(reader, canvas_.step(), 0));
    for (place.column = 0; place.column < grid.columns(); ++place.column) {
      if (!header.key) basis.image.prefetch({place.column, place.row + 2});
      Macroblock block;
      read_macroblock(reader, canvas_.model(), canvas_.surroundings(basis, place), block, ends, levels);
      if (reader.overran()) return fail("a tile is cut short");
      if (is_intra(block.mode)) {
        const Borders borders = canvas_.borders(place);
        kernels.extend_brightness(borders, block.mode, pixels.data());
        kernels.extend_colour(borders, block.mode, &pixels[kColourFirst]);
      } else {
        basis.image.move_brightness(kernels, place, block.motion, block.smooth, pixels);
        basis.image.move_colour(kernels, place, block.motion, pixels);
      }
      if (block.coded != 0) canvas_.add_residual(block, levels, pixels);
      canvas_.put(place, block, pixels);
    }
  }
  if (!reader.ended()) return fail("a tile has bytes after its last macroblock");
  canvas_.filter();
  return {};
}

}  // namespace sidelink::media::blocks
