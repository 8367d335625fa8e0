// Looks for evidence that a camera is live. The best is its sensor's own count, the next is fresh noise from
// a sensor that is wired directly, and the last is edges that change across the picture. A picture is cut
// into bands of rows, and is new only if it differs from every remembered one in more bands than a camera's
// print fills. That one rule finds a freeze, a loop and an old buffer. It has no clock, and does not know
// whether the car moves. journal/liveness.md has the measurements.
#pragma once

#include <array>
#include <deque>

#include "media/picture/long_memory.h"
#include "media/picture/sensor_counter.h"
#include "media/picture/sway.h"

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
  explicit Liveness(LongMemory earlier = {}) : memory_(std::move(earlier)) {}

  // Give it every picture.
  Life judge(const Picture& picture, Instant capture, Provenance from);
  // Whether the picture just judged differs from the last in most of its rows, as noise makes it. That is no
  // proof, since a link or an encoder can add noise too.
  bool shimmers() const;
  // That of the picture just judged, unless it only repeated the one before.
  const Sketch* new_sketch() const {
    return memory_.added() > seen_[0].sketches_before ? &seen_[0].sketch : nullptr;
  }

 private:
  struct Seen {
    Instant capture;
    size_t sketches_before = 0;
    Sketch sketch;
    std::array<uint32_t, Edges::kBands> band_hashes{};
    Edges edges;
  };

  using Nearest =
      std::vector<std::pair<int, size_t>>;  // rough distances, with how many pictures back they are

  struct Recall {
    bool matches = false;
    double echo = 0;
  };

  void remember(const Picture& picture, Instant capture, size_t bytes);
  void note_new_bytes();
  Life judge_newest(const Provenance& from);
  bool has_fresh_noise() const;
  Life judge_edges(double bits);
  bool differs_from(size_t back, double bits, double margin = 1) const;
  bool only_sways(double bits);
  void pass_over_stuck_buffer();
  double distance_from_blends(const Nearest& nearest, bool recent) const;
  void note_doubt(bool raised, bool kept);
  Recall recall_newest();
  bool begins_out_of_order() const;
  bool echoes(const Nearest& nearest);

  Instant began_at_ = kNever;
  Instant failed_at_;
  Instant uncounted_since_ = kNever;
  Instant counted_since_ = kNever;
  bool count_failed_ = false;  // so it proves nothing for now
  std::deque<Seen> seen_;      // the newest first
  LongMemory memory_;
  Sway sway_;
  std::optional<Sketch> as_fitted_;  // the newest picture's, in the form that release 0.6.0 stored
  Instant changed_at_;               // when a picture last had other bytes than the one before
  bool replayed_ = false;            // those had come before
  bool looped_ = false;              // as lately as from a driver's buffers
  Instant moved_at_;                 // when one was last not still
  double bits_ = 0;                  // for each pixel, of late
  double seconds_ = 0;               // in which those came
  int doubted_ = 0;                  // pictures still to come that follow a jump back
  size_t stuck_buffer_ = 0;         // how many sketches there were after an old picture that came in no doubt
  size_t doubt_age_ = 0;            // in pictures
  std::array<double, 4> echoes_{};  // of the last pictures, the newest first
};

}  // namespace sidelink::media
