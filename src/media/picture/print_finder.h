// Finds where a camera prints a counter, which ticks on over a frozen picture. What moves passes a place by,
// but print turns light and dark in one place, again and again.
#pragma once

#include <cstdlib>

#include "media/picture/cells.h"

namespace sidelink::media {

class PrintFinder {
 public:
  // Give it every picture, with the one before.
  std::optional<Cells::Around> see(const Cells& cells, const Cells& before) {
    const std::span<const int16_t> now = cells.values(), then = before.values();
    places_.resize(now.size());
    std::optional<Cells::Around> print;
    int most = kTurnsOfPrint;
    for (int i = 0; i < std::ssize(now); ++i) {
      Place& place = places_[i];
      const int change = now[i] - then[i];
      const bool turns = std::abs(change) > kTurnMin && (change > 0) != place.rose;
      place = {.rose = place.rose != turns,
               .turns = place.turns - place.turns / kFadesIn + (turns ? kTurn : 0)};
      if (place.turns <= most) continue;
      most = place.turns;
      print = {i};
    }
    return print;
  }

 private:
  static constexpr int kTurnMin = 24 * Cells::kLevel;
  static constexpr int kTurn = 1024;
  static constexpr int kFadesIn = 64;  // pictures
  static constexpr int kTurnsOfPrint = 7 * kTurn / 2;

  struct Place {
    bool rose = false;  // at its last turn
    int turns = 0;
  };

  std::vector<Place> places_;
};

}  // namespace sidelink::media
