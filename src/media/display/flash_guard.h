// Keeps a screen within WCAG's three flashes a second while its view comes and goes. No frame is withheld and
// no old road stays. Instead the road is dimmed until it is so near the lost view's brightness that a change
// between the two is no flash. It holds no pixels and reads no clock. See journal/flashes.md.
#pragma once

#include <array>

#include "base/time.h"

namespace sidelink::media {

class FlashGuard {
 public:
  // Whether a road that is drawn now must be dimmed. It may brighten twice in quick succession, and once it
  // has been dimmed it stays so until the view has not been lost for a second.
  bool dims(Instant now) const {
    if (screen_ == Screen::kBright) return false;
    return now - brightened_.front() < kTwoFlashes || (dimmed_ && now - lost_at_ < kSteady);
  }

  void note_shown(bool dimmed, Instant at) {
    if (!dimmed && screen_ != Screen::kBright) brightened_ = {brightened_.back(), at};
    screen_ = dimmed ? Screen::kDim : Screen::kBright;
    dimmed_ = dimmed;
  }

  void note_lost(Instant at) {
    if (screen_ != Screen::kLost) lost_at_ = at;
    screen_ = Screen::kLost;
  }

 private:
  // A road stays for over 100 ms, so the third flash then ends more than a second after the first began.
  static constexpr Duration kTwoFlashes = 900ms;
  static constexpr Duration kSteady = 1s;
  enum class Screen : uint8_t { kLost, kDim, kBright };

  Screen screen_ = Screen::kLost;
  bool dimmed_ = false;  // the last road was
  Instant lost_at_ = kLongAgo;
  std::array<Instant, 2> brightened_{kLongAgo, kLongAgo};  // the last two times, oldest first
};

}  // namespace sidelink::media
