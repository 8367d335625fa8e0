// The tile that a decoder builds, and that an encoder builds in just the same way: its macroblocks, their
// pixels, and the chances as they stand.
#pragma once

#include "media/blocks/loop_filter.h"
#include "media/blocks/syntax.h"

namespace sidelink::media::blocks {

class Canvas {
 public:
  explicit Canvas(const Kernels& kernels) : kernels_(&kernels) {}

  // The pixels are then arbitrary. Memory is kept, so that tiles of many sizes share one canvas.
  void begin(PictureSize size, Header header, const Basis& basis);
  // For each row of macroblocks after the first.
  void begin_row(int step);
  int step() const { return row_steps_.back(); }

  const Kernels& kernels() const { return *kernels_; }
  Header header() const { return header_; }
  const Grid& grid() const { return grid_; }
  Model& model() { return model_; }
  const Model& model() const { return model_; }

  // These need the macroblocks above and to the left.
  Surroundings surroundings(const Basis& basis, Place place) const {
    return {grid_.left_of(place), grid_.above(place), header_.key,
            header_.key ? Candidates{} : Candidates(basis, grid_, place)};
  }
  Borders borders(Place place) const;

  // In the kernels' units.
  int step_of(int finer, bool colour) const { return steps_[finer][colour]; }
  void add_residual(const Macroblock& block, const Levels& levels, Pixels& pixels) const;
  void put(Place place, const Macroblock& block, const Pixels& pixels);

  // The loop filter, for when all macroblocks have been put. It does nothing a second time.
  void filter();

  // The window has the tile's size.
  void copy_to(Picture& picture, Window window) const { paste(picture_, window, picture); }

 private:
  const Kernels* kernels_;
  Header header_;
  bool filtered_ = false;
  LoopFilter filter_;
  Model model_{};
  Grid grid_;
  Picture picture_;          // the tile is in its top left corner
  Corner<uint8_t> first_{};  // of that
  std::vector<int> row_steps_;
  std::array<std::array<int, 2>, kFinerMax + 1> steps_{};
};

}  // namespace sidelink::media::blocks
