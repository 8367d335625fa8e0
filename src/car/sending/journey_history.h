// How long a repair takes from the sender to one receiver, learnt from what became of the last few dozen
// repairs and answers that went that way. It assumes no shape of delay: the chance of being in time is the
// share of those that would have been, with the newest counting most.
#pragma once

#include <deque>
#include <utility>

#include "base/frame.h"
#include "car/common/pricing.h"
#include "wire/direct.h"

namespace sidelink::car {

// Journeys that have been late for longer than most spikes may be the way's fault.
inline constexpr Duration kLateFor = 300ms;

// Whether repairs reach one receiver in time.
struct Lateness {
  Duration allowed = kFrameDeadline;  // the most time that its recent requests have left for a repair
  Duration answer = kFrameDeadline;   // the quickest of its last three answers
  Instant asked_at = kLongAgo;
  // The first and the last of a run of journeys that took longer, if it is still asking.
  Instant from = kNever;
  Instant until = kLongAgo;
  Instant sound_at = kNever;  // the run may be chance or a spike, and a sounding should then add to it
  bool in_doubt = false;
  bool of_size = false;  // small messages are in time, and only those of a packet's size are not
  bool stopped = false;  // so no repair is granted
  bool spaced = false;  // packets last came too far apart for a repair of a few, and none has been sent since

  bool lasts() const { return !in_doubt && until - kLateFor >= from; }
};

class JourneyHistory {
 public:
  enum class Cargo : uint8_t { kAnswer, kSounding, kRepair };  // the last two have a packet's size

  // A request for that frame leaves so much time for its repair.
  void note_asked(FrameNumber frame, Duration left, Instant now);

  // What made journeys late before a move is not laid to the new relay.
  void note_relay(SiteId site, Instant now);

  // The answer or sounding with that number, or a repair of that frame, has left. `sent` is on the
  // receiver's clock, by the bound that its deadlines follow, so a journey includes the time that the bound
  // gives away.
  void note_sent(Cargo cargo, uint32_t number, wire::Timestamp sent, Instant now);
  void note_packets(size_t count) { gaps_unsure_ += count > 1 ? count - 1 : 0; }  // of a repair

  // The newest that the receiver had when its clock read `told`.
  void observe(const wire::Feedback::Delivered& newest, wire::Timestamp told);

  // Whether the receiver's newest repaired frame has changed.
  bool is_new_repair(uint16_t newest) { return std::exchange(repaired_, newest) != newest; }

  // That the last of so many packets arrives within `left`. `guess` stands in for what is not yet known.
  double chance(Duration left, size_t packets, const Journey& guess, Instant now) const;
  // The same if old journeys count as much as new ones. In a busy cell one delay says little of the next.
  double usual_chance(Duration left, size_t packets, const Journey& guess) const;

  // The middle one of the last three answers' journeys. With none it is too long for any repair.
  Duration usual_answer() const;

  Lateness lateness(Instant now) const;
  bool is_hopeless(
      Instant now) const;  // no repair could lately have been in time, however soon it was asked for

 private:
  struct Sent {
    Cargo cargo{};
    uint16_t number = 0;
    wire::Timestamp sent{};
    Instant at;
  };
  struct Sample {
    Instant at;
    Duration took{};  // by a datagram of no size
    double weight = 0;
  };
  // The repairs since anything of their size was last known to be in time.
  struct Unproved {
    Instant since = kNever;
    int frames = 0;
    int late = 0;                  // of those, known to be
    Instant first_late = kNever;   // but for a lone one that was lost, or as late as in a spike
    std::optional<Sent> given_up;  // that one, which may yet come
    Duration slowest_answer{};     // if any was late. Their size may then not be the cause
    bool quick_answer = false;
    Instant sounded_late = kLongAgo;  // the last sounding that was late too
    int soundings_late = 0;
    int odd = 0;  // the last so many of either kind were late, and slower than small messages have been
  };

  void conclude(const Sent& sent, Duration took);
  void add(Instant at, Duration took);
  template <typename Weigh>
  double share_in_time(Duration left, size_t packets, const Journey& guess, Weigh weight_of) const;
  void forget_slow_spell();
  void bound_spacing(Cargo cargo, Duration took);
  Duration spacing() const { return std::min(spacing_, spacing_max_.value_or(spacing_)); }
  bool is_quick(const Sample& sample) const { return sample.took < allowed_; }
  bool is_ordinary(Duration took) const;
  void judge_size(Lateness& lateness, Instant now) const;
  void judge_run(Lateness& lateness) const;
  bool is_asking(Instant now) const;
  bool all_too_slow(Instant now) const;
  bool stopped(Instant now) const;

  std::deque<Sent> under_way_;
  std::deque<uint32_t> answered_;  // the counters of the last few probes
  std::deque<Sample> samples_;
  std::deque<Sample> last_answers_;
  std::deque<Duration> answer_times_;                   // of the last few that came before any deadline
  std::deque<std::pair<FrameNumber, Duration>> asked_;  // the last few frames, and the time that each left
  Instant asked_at_ = kLongAgo;
  Duration allowed_ = kFrameDeadline;  // the most of those times
  SiteId relay_ = kNoSite;
  Instant moved_at_ = kLongAgo;
  Unproved unproved_;
  bool answer_quick_ = true;  // the last one
  uint16_t repaired_ = 0;
  Duration spacing_{};                   // what each full packet adds, as the receiver last measured it
  std::optional<Duration> spacing_max_;  // if a later journey has shown it to be less
  size_t gaps_unsure_ =
      0;  // between the packets that were sent since the receiver was last overruled, or right
  bool soundings_mislead_ = false;  // as behind a token bucket, which lets a lone packet pass at once
  Instant repair_sent_at_ = kLongAgo;
};

}  // namespace sidelink::car
