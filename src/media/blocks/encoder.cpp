#include "media/blocks/encoder.h"

#include "media/blocks/chooser.h"
#include "media/blocks/guard.h"

namespace sidelink::media::blocks {
namespace {

// No decision takes over 10 bits, so no level takes over 12 bytes.
constexpr size_t kMacroblockBytesMax = 12 * kSamples + 256;

void write_macroblock(RangeWriter& writer, Model& model, const Surroundings& around, Macroblock& block,
                      Residual& residual) {
  code_prediction(writer, model, around, block);
  code_pattern(writer, model, around, block);
  if (block.coded != 0) code_levels(writer, model, around, block, residual.ends, residual.levels);
}

}  // namespace

ByteView Encoder::encode(const Image& source, PictureSize size, const Basis& basis, const Tuning& tuning) {
  const bool key = !basis.image.exists();
  canvas_.begin(size, {key, std::clamp(tuning.step, kStepMin, kStepMax)}, basis);
  bytes_.resize(std::max(bytes_.size(), kMacroblockBytesMax));
  RangeWriter writer(bytes_.data());
  code_header(writer, canvas_.header());
  const Grid& grid = canvas_.grid();
  const Effort effort = effort_at(tuning.speed);
  Guard guard(canvas_, effort);
  Pixels pixels;
  Residual residual;
  for (int column = 0; column < grid.columns(); ++column) {
    source.prefetch({column, 0});
    if (!key)
      for (const int row : {0, 1}) basis.image.prefetch({column, row});
  }
  for (Place place; place.row < grid.rows(); ++place.row) {
    if (place.row > 0) {
      const int above = canvas_.step();
      const int step = tuning.step_for ? tuning.step_for(place.row, writer.size()) : above;
      canvas_.begin_row(code_step(writer, above, std::clamp(step, kStepMin, kStepMax)));
      if (canvas_.step() != above) guard.follow_step();
    }
    Chooser chooser(canvas_, source, basis, effort, guard.quantiser());
    const bool guarded =
        kSide * (place.row + 1) > tuning.guarded_first && kSide * place.row < tuning.guarded_end;
    for (place.column = 0; place.column < grid.columns(); ++place.column) {
      source.prefetch({place.column, place.row + 1});
      if (!key) basis.image.prefetch({place.column, place.row + 2});
      if (bytes_.size() < writer.size() + kMacroblockBytesMax) {
        bytes_.resize(2 * bytes_.size());
        writer.move_to(bytes_.data());
      }
      const Surroundings around = canvas_.surroundings(basis, place);
      source.fetch(canvas_.kernels(), place, pixels);
      Trial& chosen = chooser.choose(pixels, place, around);
      guard.add_levels(pixels, place, around, guarded, chosen, residual);
      write_macroblock(writer, canvas_.model(), around, chosen.block, residual);
      canvas_.put(place, chosen.block, chosen.pixels);
    }
  }
  return {bytes_.data(), writer.finish()};
}

const Canvas& Encoder::reconstruct() {
  canvas_.filter();
  return canvas_;
}

}  // namespace sidelink::media::blocks
