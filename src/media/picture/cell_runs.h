// Cells side by side that keep changing, and what the order of their changes says of the cause.
// journal/bugs/quill-1-print-and-dashes.md and journal/bugs/reed-1-people-taken-for-print.md have the
// measurements.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace sidelink::media {

// How some cells of a row, or of a stack of rows, have changed in each of the last pictures.
class RowChanges {
 public:
  static constexpr size_t kPictures = 16;
  using OfCell = std::array<int16_t, kPictures>;  // the newest first

  void add(const OfCell& cell);
  void add(const RowChanges& other);

  // Some cells grow lighter while others grow darker, as when one digit takes another's place. A light, or
  // the end of a dash, moves them all one way.
  bool mixed() const;
  // The cells go on changing the way that they did in the picture before, as while an edge slides over them.
  // A digit takes another's place in one step, and the next step more often undoes that than adds to it.
  bool gradual() const;
  // About how much of a picture's time passes before the other row changes as this one did. It is negative
  // if that one changes first, and near zero if they change together, or each in its own way.
  double lead_over(const RowChanges& other) const;

 private:
  std::array<double, kPictures> net_{};
  std::array<double, kPictures> gross_{};  // without their signs
  double squares_ = 0;                     // of every cell's changes
  double carried_on_ = 0;                  // each of those changes times the same cell's next
};

struct CellRun {
  int row = 0;
  int left = 0;
  int length = 0;
  int turns = 0;  // of its busiest cell
  RowChanges changes{};
  bool on_track = false;
  bool slides = false;
};

// Print changes all at once, and what travels takes time. A road's dashes are handed on from row to row,
// whichever way their track slants. People who cross slide over each cell, whichever way they go.
// The runs must be in reading order.
void mark_travel(std::vector<CellRun>& runs);

}  // namespace sidelink::media
