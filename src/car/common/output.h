// What a car gives back to its driver.
#pragma once

#include <vector>

#include "base/frame.h"
#include "base/ledger_entry.h"
#include "base/pose.h"

namespace sidelink::car {

// In config.h, which only the files that read or write a setting should include.
struct Config;  // NOLINT(bugprone-forward-declaration-namespace): a relay has one too
struct Policy;

using sidelink::Pose;

// A car in range that offers video. Its signature has been checked.
struct HeardOffer {
  CarId car{};
  StreamId stream{};
  Codec codec = Codec::kGenerated;
  std::optional<Pose> pose;
  bool full = false;
};

enum class WatchState : uint8_t {
  kWaiting,  // the car offers no video now
  kJoining,
  kWatching,
  kChannelFull,  // its stream waits for a place on the radio channel
  kRefusedFull,  // it already has three receivers, and is asked again until one leaves
};

struct RoundTripSample {
  Instant sent;
  Duration took{};
};

// What an uplink costs if it leaves the car.
struct Charge {
  StreamId stream{};  // on the day that it names
  SiteId site{};
  uint64_t bytes = 0;
  Instant paid_at;
};

struct CellularSend {
  SiteId site{};
  Bytes bytes;
  Instant send_by = kNever;  // read the clock just before sending, and drop the datagram if this has passed
  Charge charge;             // for Car::settle()
};

// The driver sends and delivers these, and clears them, after every call.
struct Output {
  std::vector<Bytes> direct;  // each to all cars in range, in this order
  std::vector<CellularSend> cellular;
  std::vector<ReceivedFrame> frames;
  std::vector<ReceivedPiece> pieces;  // of frames later than all of those
};

}  // namespace sidelink::car
