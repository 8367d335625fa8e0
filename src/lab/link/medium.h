// A radio channel that cars share, of whatever technology. It knows only the sizes of datagrams, and repeats
// exactly.
#pragma once

#include <optional>

#include "lab/link/propagation.h"

namespace sidelink::lab {

class Medium {
 public:
  // A radio's queues. Only NR-V2X keeps beacons apart; there, video is best effort and the rest is voice.
  enum Category : uint8_t { kVoice, kBestEffort, kSafety };
  static constexpr size_t kCategories = 3;

  // A datagram that is off the air, or was dropped for waiting too long. A car's datagrams of one category
  // come in the order given.
  struct Outcome {
    uint32_t from = 0;
    Category category{};
    RunTime start{};
    RunTime end{};
    bool dropped = false;
    std::vector<uint32_t> heard_by;  // ascending
    std::vector<RunTime> earlier;    // if it went in parts, when all but the last began
  };

  virtual ~Medium() = default;

  virtual const Propagation& propagation() const = 0;

  // The datagram reaches that car's radio then, or right behind those that it was given earlier.
  virtual void offer(uint32_t from, RunTime at, size_t bytes, Category category) = 0;
  // The car expects to offer so many bytes each period. A radio without reservations takes no notice.
  virtual void reserve(uint32_t /*car*/, Category /*category*/, Duration /*period*/, size_t /*bytes*/) {}

  // For how long that car has sensed the channel busy or has sent.
  virtual Duration busy_time(uint32_t car) const = 0;

  // Whether that car's radio can neither send nor hear then, as when it has lost its timing.
  virtual bool is_out(uint32_t /*car*/, RunTime /*at*/) { return false; }

  virtual RunTime next_event() const = 0;
  virtual std::optional<Outcome> step() = 0;  // runs the next event
};

}  // namespace sidelink::lab
