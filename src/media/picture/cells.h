// A picture as the mean brightness of coarse cells, and the ways in which two such can be compared.
#pragma once

#include <vector>

#include "media/picture/picture.h"

namespace sidelink::media {

// Cameras print their clock in this part of the top or the bottom, and it ticks on over a frozen picture.
inline constexpr int kMarginDivisor = 9;

class Cells {
 public:
  static constexpr int kLevel = 16;  // one grey level, in a cell's units. A dark road changes by less

  // Not zero for each cell that is left out. It is empty if none is.
  using Mask = std::vector<uint8_t>;

  // How a patch, which is a few cells in a row, differs from the same in another picture. Whatever only
  // makes it brighter, or evenly brighter toward one side, or stronger in contrast, is light, and is left
  // out.
  struct Difference {
    float of_both = 0;
    float of_fainter = 0;  // the same, but nothing if a shadow or the dark hides one of the two
  };

  Cells() = default;
  explicit Cells(const Picture& picture);  // without its margins

  // Row by row, each counted from their mean.
  std::span<const int16_t> values() const { return values_; }
  int across() const { return across_; }
  int contrast() const;  // from the darkest to the lightest
  int span() const;      // the same without the darkest and the lightest tenth

  // The other must be of the same shape.
  bool same_shape(const Cells& other) const;
  int distance(const Cells& other) const;
  int changed(const Cells& other, int tolerance, const Mask& except) const;
  std::vector<Difference> differences(const Cells& other) const;

 private:
  int across_ = 0;
  std::vector<int16_t> values_;
};

}  // namespace sidelink::media
