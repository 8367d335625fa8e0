// Finds where a camera prints counters, which tick on over a frozen picture. What moves passes a place by,
// but print turns light and dark in one place, again and again. So does a lamp that flickers, and so only
// such places themselves are left out, and not the traffic beside them.
// journal/bugs/pane-1-one-lamp-hid-the-traffic.md has the measurements.
#pragma once

#include "media/picture/cell_runs.h"
#include "media/picture/cells.h"

namespace sidelink::media {

class PrintFinder {
 public:
  // Give it every picture, with the one before.
  Cells::Mask see(const Cells& cells, const Cells& before);

 private:
  struct Place {
    void see(int change);

    bool rose = false;  // at its last turn
    int turns = 0;      // lately
    RowChanges::OfCell changes{};
  };

  bool crowded() const;
  std::vector<CellRun> busy_runs(int across) const;

  std::vector<Place> places_;  // one for each cell
};

}  // namespace sidelink::media
