// Relays and cars in memory and in virtual time, with a tap on every link. It begins with a sender and two
// receivers. Unless told otherwise, the direct link loses one packet of every third frame, so that every kind
// of datagram flows. Two streets with one seed do exactly the same, so whatever differs between them is the
// tap's doing.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/boxed.h"
#include "car/car.h"
#include "ledger/memory/memory_store.h"
#include "ledger/relay/relay_with_ledger.h"
#include "wire/fleet.h"
#include "wire/format.h"

namespace sidelink::test {

inline constexpr CarId kSender{1};  // at site 0
inline constexpr CarId kNear{2};    // at site 0
inline constexpr CarId kFar{3};     // at site 1
inline constexpr WallTime kStart{1'800'000'000s};

struct Datagram {
  enum class Path { kDirect, kToRelay, kToCar };

  Path path{};
  Address from;
  Address to;  // unused on the direct link, where every other car hears it
  Bytes bytes;

  wire::Kind kind() const { return wire::kind_of(bytes).value_or(wire::Kind{}); }
};

// Every sender of a street captures at the same moments.
struct Camera {
  bool on = true;
  FrameNumber next = 0;
  std::function<Duration()> period = [] { return 33ms; };
  std::function<size_t(FrameNumber)> bytes = [](FrameNumber) { return 24'000; };
  // How long after its capture each of a frame's equal pieces is ready. The first is so at once.
  // Those that are not ready by the next capture are never sent.
  std::function<std::vector<Duration>(FrameNumber)> piece_times = [](FrameNumber) {
    return std::vector{0us};
  };
  double floor_bytes_per_s = 0.9 * 24'000 / 0.033;
  double fixed_bytes_per_s = 0;
  Coverage coverage;
  bool chained = false;  // as it declares; its frames stay independent
};

struct Plan {
  uint64_t seed = 1;
  size_t relays = 2;
  bool all_neighbours = false;  // as in a city with no positions
  Duration step = 1ms;
  bool ticks_between_datagrams = false;  // as inject() must, so that it alone changes no timing
  Instant start{1h};
  Camera camera;
  Boxed<car::Policy> policy;
  size_t cache_bytes_max = relay::Config{}.cache_bytes_max;
  size_t entries_held_max = relay::kEntriesHeldMax;
};

// What a car or a relay runs on.
struct Machine {
  Duration clock_offset{};
  double clock_drift = 0;
  bool paused = false;  // its datagrams wait, and it reads them all when it wakes
};

// A frame that a car handed to its decoder. The instants are the street's, which are the truth.
struct Showing {
  CarId car{};
  StreamId stream{};
  FrameNumber number = 0;
  Instant capture;
  Instant at;
  Instant deadline;  // as the car gave it
  bool intact = false;
};

// What an intruder must not be able to change.
struct Outcome {
  std::map<CarId, std::vector<FrameNumber>> frames;
  size_t frames_wrong = 0;
  size_t uploads = 0;
  size_t repairs = 0;
  std::map<std::tuple<CarId, SiteId, Side>, std::pair<uint64_t, uint64_t>> ledger;  // up and down

  friend bool operator==(const Outcome&, const Outcome&) = default;
};

class Street {
 public:
  explicit Street(uint64_t seed = 1) : Street(Plan{.seed = seed}) {}
  explicit Street(const Plan& plan);

  void run(Duration span);
  // Hands a datagram over at once, unseen by the tap, and gives what was sent in answer.
  std::vector<Datagram> inject(const Datagram& datagram);

  // Each starts that party, or starts it again with nothing but its disk.
  void start_relay(SiteId site);
  void start_car(const wire::Identity& identity, const Boxed<car::Policy>& policy);
  void start_car(const wire::Identity& identity) { start_car(identity, plan_.policy); }
  void stop_relay(SiteId site) { relays_.at(raw(site)).core.reset(); }
  // A car that is its own sender streams. Only the cars of one sender hear each other.
  void add_car(CarId id, CarId sender, SiteId site);
  void change_port(CarId id);  // what is on its way to the old one is lost
  void hand_off(CarId id, SiteId site);
  // Gives the relays, and not the cars, a city file with the fleet's newest records.
  void publish();

  Outcome outcome() const;
  size_t frames_shown(CarId car) const;
  car::Car& car(CarId id) { return *cars_.at(id).car; }
  ledger::RelayWithLedger& core(SiteId site) { return *relays_.at(raw(site)).core; }
  Machine& machine(CarId id) { return cars_.at(id).machine; }
  Machine& machine(SiteId site) { return relays_.at(raw(site)).machine; }
  Instant now() const { return now_; }
  Instant clock(const Machine& machine) const;
  Instant next_capture() const { return next_capture_; }
  Instant capture_of(StreamId stream, FrameNumber frame) const { return captured_.at({stream, frame}).at; }
  static CarId car_at(const Address& address) { return CarId{address.port % kPortsApart}; }
  static Address address_of(CarId car) { return loopback_address(static_cast<uint16_t>(2000 + raw(car))); }
  static Address address_of(SiteId site) { return loopback_address(1000 + raw(site)); }

  SeededEntropy entropy;  // for the fleet and for tests; each party has its own
  wire::Fleet fleet{entropy};
  wire::City city;
  std::map<CarId, wire::Identity> car_identities;
  std::vector<wire::Identity> relay_identities;
  WallTime wall = kStart;  // run() tells every party
  std::function<void(Datagram&)> before_delivery = [](Datagram&) {};
  std::function<void(const Datagram&)> after_delivery = [](const Datagram&) {};

  Camera camera;
  // How long a datagram that is sent now takes, or nothing if it is lost.
  std::function<std::optional<Duration>(const Datagram&)> route;
  std::function<bool(CarId, const Datagram&)> hears = [](CarId, const Datagram&) { return true; };
  std::function<void(StreamId, size_t)> on_capture = [](StreamId, size_t) {};
  std::function<void(const Showing&)> on_showing = [](const Showing&) {};

 private:
  static constexpr uint32_t kPortsApart = 1000;

  struct Host {
    Machine machine;
    std::vector<std::pair<Instant, Datagram>> backlog;  // by its own clock
  };
  struct CarHost : Host {
    std::unique_ptr<car::Car> car;
    CarId sender = kSender;
    SiteId site{};
    Address address;
  };
  struct Captured {
    Instant at;
    ByteView content;
  };
  struct RelayHost : Host {
    ledger::MemoryDisk disk;
    std::unique_ptr<ledger::MemoryStore> store;
    std::unique_ptr<ledger::RelayWithLedger> core;
  };

  void capture();
  void send_pieces();
  void deliver(const Datagram& datagram);
  void settle();
  void read_backlogs();
  void collect(CarId id, CarHost& host);
  void transmit(Datagram datagram);
  Entropy& new_entropy() { return entropies_.emplace_back(plan_.seed * 1000 + entropies_.size() + 1); }

  Plan plan_;
  std::set<CarId> tried_;
  Instant now_ = plan_.start;
  std::deque<SeededEntropy> entropies_;
  std::shared_ptr<const wire::City> cars_city_;
  std::deque<RelayHost> relays_;
  std::map<CarId, CarHost> cars_;
  std::multimap<Instant, Datagram> in_flight_;
  std::vector<Datagram>* answers_ = nullptr;  // during inject()
  std::map<std::pair<StreamId, FrameNumber>, Captured> captured_;
  Instant next_capture_ = now_;
  std::multimap<Instant, std::pair<CarId, SourceFrame>> encoding_;  // pieces, by when they are ready
  Outcome outcome_;
};

}  // namespace sidelink::test
