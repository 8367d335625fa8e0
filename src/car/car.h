// One car's protocol: it may send one stream and watch several. It has no sockets, threads or clock.
// Its driver feeds it every datagram that has arrived, then calls tick(), then empties output().
// Each concern has its calls, and the code behind them, in a side of its own. This file joins the sides.
#pragma once

#include <memory>

#include "base/counters.h"
#include "base/random.h"
#include "car/common/troubles.h"
#include "car/sides/cellular.h"
#include "car/sides/fleet.h"
#include "car/sides/privacy.h"
#include "car/sides/sending.h"
#include "car/sides/usage.h"
#include "car/sides/watching.h"
#include "wire/shared_time.h"

namespace sidelink::car {

enum class Counter;  // in common/counter.h, which only the files that name one should include

class Car : public SendingSide,
            public WatchingSide,
            public CellularSide,
            public UsageSide,
            public FleetSide,
            public PrivacySide {
 public:
  // `entropy` must outlive the car.
  Car(Config config, Entropy& entropy, WallTime wall, Instant now);
  ~Car();

  void set_pose(const Pose& pose);
  const std::optional<Pose>& pose() const;
  void set_shared_time(std::optional<wire::SharedTime> time);  // none while the clock is not synchronised

  // The clock has lost or gained an unknown time, so no deadline can be translated to another car's any more.
  // The car's stream ends, and it joins those that it watches anew.
  void note_clock_broken(Instant now);

  // `arrived` is when the datagram reached the machine, which may be well before `now`.
  void on_direct(ByteView datagram, Instant arrived, Instant now);

  // Runs the timers. Only this judges a packet lost or hands over a frame, so a backlog that is fed in first
  // never looks like loss. Due once next_wakeup() has passed, which any other call may bring forward.
  void tick(Instant now);
  Instant next_wakeup() const;

  Output& output();
  Troubles& troubles();
  const Counters<Counter>& counters() const;

  // Entries to store, and revocation records, from a file that could not be read at first.
  void restore(const std::vector<LedgerEntry>& entries, const std::vector<Bytes>& revocations);

 private:
  explicit Car(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace sidelink::car
