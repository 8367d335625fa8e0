// Looks for evidence that a camera is live. The best is its sensor's own count, the next is fresh noise from
// a sensor that is wired directly, and the last is edges that change across the picture. A picture is cut
// into bands of rows, and is new only if it differs from every remembered one in more bands than a camera's
// print fills. That one rule finds a freeze, a loop and an old buffer. It has no clock, and does not know
// whether the car moves. journal/liveness.md has the measurements.
#pragma once

#include <array>
#include <deque>
#include <set>

#include "base/recent_set.h"
#include "media/picture/edges.h"
#include "media/picture/sensor_counter.h"

namespace sidelink::media {

// What is known of a picture besides its pixels.
struct Provenance {
  bool compressed = false;
  size_t bytes = 0;     // that a compressing camera has sent since the last picture
  bool direct = false;  // nothing between the sensor and us can add noise
  bool dated = true;    // something vouches for its capture time
  Count count = Count::kNone;
};

enum class Life : uint8_t {
  kLive,
  kUnknown,  // there is nothing to go by: the picture is one of the first, or one flat grey
  kOld,      // it is like an earlier picture
  kStill,    // it is like a recent one, as from a freeze, a short loop or a scene in which little moves
  kDead,     // its count or its very noise has been seen before
};

class Liveness {
 public:
  // Give it every picture.
  Life judge(const Picture& picture, Instant capture, Provenance from);

 private:
  struct Seen {
    Instant capture;
    uint64_t hash = 0;
    std::array<uint32_t, Edges::kBands> band_hashes{};
    Edges edges;
  };

  void remember(const Picture& picture, Instant capture, size_t bytes);
  Life judge_newest(Instant capture, const Provenance& from);
  bool has_fresh_noise() const;
  Life judge_edges(double bits);

  Instant uncounted_since_ = kNever;
  Instant counted_since_ = kNever;
  bool count_failed_ = false;  // so it proves nothing for now
  std::deque<Seen> seen_;      // the newest first
  RecentSet<std::multiset<uint64_t>> hashes_{size_t{1}
                                             << 17};  // an hour's; a hash table would stall as it grew
  Instant changed_at_;  // when a picture last had other bytes than the one before
  Instant moved_at_;    // when one was last not still
  double bits_ = 0;     // for each pixel, of late
  double seconds_ = 0;  // in which those came
  int doubted_ = 0;     // pictures still to come that follow a jump back
};

}  // namespace sidelink::media
