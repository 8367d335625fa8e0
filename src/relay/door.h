// Decides which streams a relay serves when it cannot serve all. It serves those in full, and the rest hear
// silence, on which their cars go to another relay.
//
// Streams' names lie on a circle, in an order that is this relay's own, and one arc of it is open. The arc
// narrows while a queue stands and does not shorten, and widens with the time to spare. A stall leaves a
// queue that shortens, so it sheds nothing, and a thread that shares its core is given longer. The arc also
// turns, so that no stream is shed for good.
//
// journal/whole-streams.md has the measurements.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace sidelink::relay {

// Every uplink names its stream in clear. These are the last four bytes of that name.
inline constexpr uint32_t kStreamKeyOffset = 5;
std::optional<uint32_t> stream_key_of_uplink(ByteView datagram);

// What is let in. It is plain enough for a datapath to apply before the relay has spent anything.
struct DoorRule {
  // One host's datagrams for one stream. Any car can name any stream, so the name alone is not barred.
  struct Bar {
    uint32_t stream_key = 0;
    uint32_t host = 0;  // the last four bytes of its address

    static Bar of(uint32_t stream_key, const Address& from);
    bool operator==(const Bar&) const = default;
  };

  static constexpr size_t kBarsMax = 32;

  // A stream's place is its key times `factor`, less `start`, modulo 2^32.
  uint32_t factor = 1;
  uint32_t start = 0;
  uint32_t last_place = UINT32_MAX;
  uint32_t last_place_to_attach = UINT32_MAX;  // never more than that
  absl::InlinedVector<Bar, 2> bars;

  bool admits_all() const { return last_place_to_attach == UINT32_MAX && bars.empty(); }
  bool admits(ByteView datagram, const Address& from) const;  // all but uplinks always
  // It admits a little more, attaches like the rest, and seldom changes, since a datapath pays for each
  // change.
  DoorRule coarse() const;
  bool operator==(const DoorRule&) const = default;
};

// Tells a session that sends more than any sound car can. It must be told only of authentic datagrams.
class FloodMeter {
 public:
  // A stream of 50 Mbps has at most 7,800 uploads a second.
  static constexpr int kDatagramsPerSecondMax = 10'000;
  static constexpr int kBurstMax = 2000;

  bool overflows(Instant arrived) {
    constexpr Duration kGap = Duration{1s} / kDatagramsPerSecondMax;
    paid_until_ = std::max(paid_until_, arrived) + kGap;
    return paid_until_ > arrived + kBurstMax * kGap;
  }

 private:
  Instant paid_until_ = kLongAgo;
};

class Door {
 public:
  // While a share `p` of the streams is served, none of them waits for longer than this over `p`.
  static constexpr Duration kTurn = 2min;
  static constexpr Duration kBarLife = 5s;

  struct Turn {
    Duration work{};
    Duration lag{};      // how much longer than is harmless the oldest unread datagram has waited
    Duration stalled{};  // the thread had something to do, and no processor, for so long
  };

  explicit Door(uint64_t salt);

  // For each datagram that was let in.
  void note_admitted(bool is_attach) {
    ++admitted_;
    attaches_ += is_attach ? 1 : 0;
  }
  void note_turn(const Turn& turn, Instant now);  // after each of the thread's
  // False if it is barred already, or too many are.
  bool bar(StreamId stream, const Address& from, Instant now);

  void tick(Instant now);
  Instant next_wakeup() const;  // while it sheds, an idle thread still has turns

  const DoorRule& rule() const { return rule_; }
  double open_share() const { return width_; }

 private:
  void review(Duration span);
  void narrow(Duration lag);
  void widen(Duration span);

  DoorRule rule_;
  absl::InlinedVector<Instant, 2> bars_end_;
  double width_ = 1;         // of the circle
  double attach_share_ = 1;  // of that width
  double start_ = 0;
  int strikes_ = 0;  // periods in which the queue has not shortened
  int steps_ = 0;    // by which it has narrowed since that last did
  // The wait in a full queue goes up and down. So it shortens only by falling below all since its peak.
  Duration lag_peak_{};
  Duration lag_low_{};
  Instant ticked_at_ = kLongAgo;

  // Of the present period.
  Instant began_ = kLongAgo;
  Duration work_{};
  Duration stalled_{};
  std::optional<Duration> lag_least_;
  size_t admitted_ = 0;
  size_t attaches_ = 0;
};

}  // namespace sidelink::relay
