// Relays that must show that they can serve a stream's receivers before the stream moves to them. The
// sender's own round trip says nothing of that. So the receivers are summoned to the relay, and each whose
// try comes gets a sounding through it: an answer that moves nobody, and whose arrival the receiver reports.
// Several auditions can overlap. This keeps their state, and sends nothing.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "car/common/config.h"
#include "car/path/timing.h"
#include "wire/cellular.h"

namespace sidelink::car {

// Journeys that have been late for longer than any spike are the way's fault.
inline constexpr Duration kLateFor = 400ms;

// Whether repairs reach one receiver in time.
struct Lateness {
  Duration allowed = kFrameDeadline;  // the most time that its recent requests have left for a repair
  Duration usual{};                   // its last journey
  Duration answer = kFrameDeadline;   // the quickest of its last three answers
  // The first and the last of a run of journeys that took longer, if it is still asking.
  Instant from = kNever;
  Instant until = kLongAgo;
  Instant sound_at =
      kNever;  // the run may be chance or a spike, and a sounding should add to it from then on
  bool in_doubt = false;
  bool of_size = false;  // small messages are in time, and only those of a packet's size are not
  bool stopped = false;  // so no repair is granted
};

struct CollectedProbe {
  wire::Probe probe;
  Instant asked;  // the call
  Instant arrived;
};

class Auditions {
 public:
  // A receiver that the relay must reach.
  struct Subject {
    CarId car{};
    Duration allowed{};
    bool padded = false;             // its sounding has a packet's size
    bool tried = false;              // its try has come
    std::optional<uint16_t> number;  // of its sounding
    Instant sounded;
    bool passed = false;
    std::optional<CollectedProbe> last_try;  // without its feedback
  };
  struct Audition {
    SiteId site{};
    Duration took{};         // the sender's own round trip
    bool needs_all = false;  // or else one subject that passes is enough
    absl::InlinedVector<Subject, kReceiversMax> subjects;
    Instant began;
    Instant summoned = kNever;
    int calls = 0;

    Subject* subject(CarId car) {
      const auto found = std::ranges::find(subjects, car, &Subject::car);
      return found == subjects.end() ? nullptr : &*found;
    }
    bool awaits_a_try() const {
      return std::ranges::any_of(subjects, [](const Subject& each) { return !each.number && !each.passed; });
    }
    bool won() const {
      return needs_all ? std::ranges::all_of(subjects, &Subject::passed)
                       : std::ranges::any_of(subjects, &Subject::passed);
    }
  };

  void begin(Audition audition) {
    std::erase_if(open_, [&](const Audition& each) { return each.site == audition.site; });
    open_.push_back(std::move(audition));
  }
  void expire(Instant now) {
    std::erase_if(
        open_, [&](const Audition& each) { return now - each.began > std::max(kRoundGap, 4 * each.took); });
  }
  void clear() { open_.clear(); }

  // That receiver has had the answer with that number.
  void note_arrival(CarId car, uint16_t number, Instant arrived) {
    for (Audition& audition : open_) {
      Subject* subject = audition.subject(car);
      if (subject && subject->number == number)
        subject->passed = arrived - subject->sounded < subject->allowed;
    }
  }

  std::vector<Audition>& open() { return open_; }  // oldest first
  Audition* at(SiteId site) {
    const auto found = std::ranges::find(open_, site, &Audition::site);
    return found == open_.end() ? nullptr : &*found;
  }

 private:
  std::vector<Audition> open_;
};

}  // namespace sidelink::car
