// One receiver's way to its sender over cellular, as the records show it: when such a way existed, when
// messages went round it, and which losses it could easily have repaired.
#pragma once

#include <set>

#include "lab/check/rules.h"

namespace sidelink::lab::check {

inline constexpr Duration kFailoverWithin = 2s;
inline constexpr double kBytesToReachARelay = 2600;  // for each receiver

inline constexpr Rule kSecondFailure{"failover", "second_failure"};  // set aside

// A receiver should have asked for a lost packet this long after the frame's other packets arrived.
inline constexpr Duration kAskWithin = 12ms;

// When that was. A frame that leaves in pieces has not all left until it is encoded, and a shared channel can
// hold back some of its packets.
Instant rest_arrived(const Convoy& convoy, const Frame& frame, CarId receiver);

struct Interval {
  Instant from;
  Instant until;

  bool covers(Instant at) const { return from <= at && at < until; }
};

// When that car said that its repairs were barred, by a stop or a limit. limit_rule.h judges whether rightly.
struct Barred : Interval {
  record::Bar bar{};
};
std::vector<Barred> bars_of(const Convoy& convoy, CarId car);

class RepairPath {
 public:
  enum class Bars : uint8_t { kBreak, kPassedOver };  // a barred car still asks relays for news

  RepairPath(const Convoy& convoy, const Viewing& viewing, const SiteFaults& faults,
             Bars bars = Bars::kBreak);

  const Viewing& viewing() const { return viewing_; }

  // Both cars are running and have cellular, neither is barred, and working relays join them.
  bool exists(Instant at) const;
  bool has_break(Interval span) const;  // at some moment of it, no path existed

  // When the receiver first showed a frame, asked for a packet or sent over cellular; kNever if it never did.
  Instant joined() const;
  Instant first_heard() const;  // anything of the stream, since it asked to watch; no later than joined()

  // The end of the first round trip that began at or after `from`, or kNever.
  Instant first_round_trip(Instant from) const;

  // When the stream had got past a relay that began to lose its repairs at `from`, or kNever. That takes a
  // round trip that does not depend on the faulty relay, a repair that comes through it after all, or one
  // that reaches this receiver through another.
  Instant first_way_past(const SiteFault& fault, Instant from) const;

  // The longest that the path existed without a break. A handoff's outage is none, and each of
  // `breaks` is one.
  Duration longest_existence(Interval span, std::span<const Interval> breaks = {}) const;

  // When the cap wins over promise 5: the receiver heard nothing on the direct link, and the video up to the
  // last that it had heard could not pay for reaching a relay.
  std::vector<Interval> find_unaffordable() const;

  // The moments in that span at which a fault began at a sound relay that the stream had moved to.
  std::vector<Interval> find_second_failures(const SiteFault& first, Interval span) const;

  // The direct link did not deliver the frame, which was shown all the same.
  bool rescued(const Frame& frame) const;
  // The direct link lost only a packet or two of it, outside a burst, and the delays left time for a repair.
  bool easy_chance(const Frame& frame) const;

 private:
  struct Trip : Interval {
    SiteId relay{};  // that the sender answered through
  };

  bool is_end(CarId car) const { return car == viewing_.receiver || car == viewing_.stream->sender; }
  bool breaks_path(const record::CarFault& fault) const;
  bool has_moved_to(SiteId relay, Interval span) const;
  void find_round_trips();

  const Convoy& convoy_;
  const Viewing& viewing_;
  const SiteFaults& faults_;
  std::vector<Trip> trips_;
  std::vector<Interval> barred_;
  std::set<Instant> changes_;  // between two of these, a path either exists or does not
};

}  // namespace sidelink::lab::check
