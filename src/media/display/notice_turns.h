// Keeps a screen within WCAG's three flashes a second if its road cannot be dimmed, as when video is passed
// through to a player. While the view comes and goes, every second notice is pale: about as bright as the
// road's bright parts. Each point of the screen then passes through the road on its way up or down, and so
// turns half as often. It reads no clock. See journal/flashes.md.
#pragma once

#include <optional>
#include <utility>

#include "base/time.h"
#include "media/picture/picture.h"

namespace sidelink::media {

// The level of luma for the pale notices beside that road. None if it is so dark that it needs none.
std::optional<uint8_t> pale_level_for(const Picture& road);

class NoticeTurns {
 public:
  void note_road(Instant now) {
    if (!std::exchange(road_, true)) since_ = now;
  }
  bool shows_road() const { return road_; }

  // Whether the notice that goes out now is to be pale. Beside a dark road it is not, and its turn waits.
  bool note_notice(Instant now, bool bright_road) {
    if (std::exchange(road_, false)) {
      pale_ = !pale_ && now - since_ < kBriefRoad;
      since_ = now;
    }
    return pale_ = pale_ && bright_road && now - since_ < kPaleMax;
  }

 private:
  static constexpr Duration kBriefRoad = 350ms;  // Longer ones cannot come three times in a second.
  static constexpr Duration kPaleMax = 1s;

  bool road_ = false;
  bool pale_ = false;  // the last notice was
  Instant since_ = kLongAgo;
};

}  // namespace sidelink::media
