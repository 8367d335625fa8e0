// Cells side by side that keep changing, and what the order of their changes says of the cause.
// journal/bug-quill-1-print-and-dashes.md has the measurements.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace sidelink::media {

// How some cells of one row have changed in each of the last pictures.
class RowChanges {
 public:
  static constexpr size_t kPictures = 16;
  using OfCell = std::array<int16_t, kPictures>;  // the newest first

  void add(const OfCell& cell);
  void add(const RowChanges& other);

  // Some cells grow lighter while others grow darker, as when one digit takes another's place. A light, or
  // the end of a dash, moves them all one way.
  bool mixed() const;
  // About how much of a picture's time passes before the other row changes as this one did. It is negative
  // if that one changes first, and near zero if they change together, or each in its own way.
  double lead_over(const RowChanges& other) const;

 private:
  std::array<double, kPictures> net_{};
  std::array<double, kPictures> gross_{};  // without their signs
};

struct CellRun {
  int row = 0;
  int left = 0;
  int length = 0;
  int turns = 0;  // of its busiest cell
  RowChanges changes{};
  bool on_track = false;
};

// A road's dashes are handed on from row to row, whichever way their track slants. Print changes in all its
// rows at once. The runs must be in reading order.
void mark_tracks(std::vector<CellRun>& runs);

}  // namespace sidelink::media
