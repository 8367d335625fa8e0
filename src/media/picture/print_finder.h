// Finds where a camera prints a counter, which ticks on over a frozen picture. What moves passes a place by,
// but print turns light and dark in one place, again and again.
#pragma once

#include "media/picture/cells.h"

namespace sidelink::media {

class PrintFinder {
 public:
  // Give it every picture, with the one before. It finds one line at most, since a dark road's dashes turn in
  // place too.
  Cells::Mask see(const Cells& cells, const Cells& before);

 private:
  struct Place {
    void see(int change, int least);

    bool rose = false;  // at its last turn
    int turns = 0;      // lately
  };

  std::vector<Place> strong_;
  std::vector<Place> faint_;  // the same places, where smaller changes count too
};

}  // namespace sidelink::media
