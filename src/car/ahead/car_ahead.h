// Picks the car whose track we are on, from the positions in offers, and keeps it through turns, stops and an
// overtake. The wrong car's view is worse than none, so in doubt it picks none.
#pragma once

#include <map>

#include "car/ahead/fixes.h"
#include "car/ahead/lane_judge.h"
#include "car/ahead/trail.h"
#include "car/common/output.h"

namespace sidelink::car {

// Where the car ahead is.
struct Whereabouts {
  enum class Turn : uint8_t { kNone, kLeft, kRight };

  double metres = 0;        // along the road
  Turn turn = Turn::kNone;  // it has just turned, so its camera does not look our way

  bool operator==(const Whereabouts&) const = default;
};

class CarAhead {
 public:
  enum class Doubt : uint8_t {
    kNone,
    kOwnPosition,
    kOwnHeading,
    kNobodyAhead,
    kPositionLost,
    kHeading,
    kLane,
    kSettling,
    kPresent,
    kNoSecondClock
  };

  // Call it about ten times a second.
  void update(const Fixes& fixes, const std::vector<HeardOffer>& offers, Instant now);

  std::optional<CarId> choice() const { return choice_; }
  std::optional<Whereabouts> whereabouts() const;  // of the choice
  Doubt doubt() const { return doubt_; }           // why there is no choice

 private:
  struct Track {
    Trail trail;
    Instant heard;
    LaneJudge judge;
    std::optional<double> ahead;  // metres along the road; none unless it is ahead of us and in range
    bool unplaced = false;        // it was the nearest in our way when it could last be placed
    double error = 0;             // of the offset between the two cars, as in Pose::accuracy
    double turn = 0;              // degrees from our heading to the furthest that it has swung ahead of us
    double aside = 0;             // metres from us to its way
    Position judged_from;         // where we were when its lane was last judged
    Instant faced_our_way = kLongAgo;
    bool chosen = false;
  };

  // The chosen car is in another lane. This is the gap at the last look.
  struct Overtake {
    Instant began;
    Instant looked;
    double metres = 0;
    bool gaining = true;
  };

  void compare_presents(const Pose& own, const std::vector<HeardOffer>& offers);
  void listen(const Pose& own, const std::vector<HeardOffer>& offers, Instant now);
  static void note_ahead(Track& track, const Pose& own, const Lookout& us, const Placing& placing,
                         const Position& at, Instant now);
  static void place(Track& track, const Pose& own, double seconds, Instant now);
  static void judge_lane(Track& track, const Pose& own, const Lookout& us, const Placing& placing,
                         double seconds, Instant now);
  void watch_overtake(Instant now);
  bool keeping(Instant now) const;
  std::optional<CarId> find_nearest(Instant now) const;
  std::pair<std::optional<CarId>, Doubt> judge(const Pose& own, Instant now) const;

  std::map<CarId, Track> tracks_;
  Instant updated_ = kLongAgo;
  std::optional<bool> seen_late_;  // our fixes, once another car's time has shown whether they are
  std::optional<CarId> nearest_;   // that may be in our lane
  std::optional<CarId> choice_;
  std::optional<Overtake> overtake_;
  Doubt doubt_ = Doubt::kOwnPosition;
  std::optional<CarId> favourite_;  // it becomes the choice once it has been the favourite for a while
  Instant favourite_since_;
};

std::string_view explain(CarAhead::Doubt doubt);

}  // namespace sidelink::car
