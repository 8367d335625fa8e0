// A car's settings, and what it gives back to its driver.
#pragma once

#include <memory>
#include <vector>

#include "base/frame.h"
#include "base/ledger_entry.h"
#include "base/pose.h"
#include "car/channel/settings.h"
#include "wire/city.h"
#include "wire/slips.h"

namespace sidelink::car {

struct Policy {
  bool repair = true;        // false: the car never touches cellular
  bool adaptive = true;      // frames may shrink in trouble, if their source declares a nominal rate
  bool request_copy = true;  // requests also go on the direct link
  // Requested packets are also sent again on the direct link, as far as the channel has room, which cuts
  // missed frames from 5-7% to about 1%. It is off because the design repairs over cellular, and airtime is
  // shared with other services. Turn it on wherever the radio reports its busy share. See
  // journal/both-paths.md.
  bool direct_resend = false;
  double resend_airtime_share = 1;  // a further cap on those resends, as a share of video bytes
  // Deadlines follow the wall clock while both cars' kernels vouch for it, which wins back the radio's delay:
  // about half a point of missed frames. It is off because a clock that lies can then make a frame late, by
  // less than that delay. Turn it on where GNSS keeps the clocks. See journal/shared-clock.md.
  bool shared_clock = false;
  // No datagram crosses the radio sooner. Messages can only show that the least delay is shorter than they
  // took, so it must be declared. The default is less than any radio's preamble and headers take.
  Duration radio_delay_min = 50us;
  double budget_share = 0.08;
  size_t overhead_bytes = kIpv4HeaderBytes;  // billed with each cellular datagram; see Tariff::of()
  ChannelSettings channel;
  std::vector<wire::Setting> pinned;  // the fleet's settings leave these alone
  bool asks_without_repair = false;   // it was the fleet that turned `repair` off, and may turn it on again
};

struct Config {
  wire::Identity identity;
  std::shared_ptr<const wire::City> city;
  Policy policy;
  std::vector<LedgerEntry> held_entries;  // what Car::entries_to_store() gave before the last restart
};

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
