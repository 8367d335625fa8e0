// A live stream as a relay sees it: a sender and three receivers that speak that relay's protocol. There is
// no video or direct link behind them. The generator says when to send what.
#pragma once

#include <memory>

#include "base/frame.h"
#include "base/tariff.h"
#include "relay/car_socket.h"
#include "relay/meter.h"
#include "wire/city.h"
#include "wire/fleet.h"

namespace sidelink::bench {

inline constexpr size_t kConvoyCars = 1 + kReceiversMax;
inline constexpr size_t kSender = 0;

struct Repair {
  uint16_t packets = 1;
  size_t receiver = 1;
  size_t receivers = 1;         // that one and those after it
  bool released_again = false;  // the next one is then served from the relay's cache
};

class Convoy {
 public:
  struct Setup {
    CarSocket& socket;
    Meter& meter;
    Address relay;  // for a protocol that has no city file
    uint32_t car_first = 0;
    uint32_t cell = 0;
  };
  // What a carrier would bill one car.
  struct Usage {
    uint64_t up = 0;
    uint64_t down = 0;
  };

  explicit Convoy(const Setup& setup) : setup_(setup) {}
  virtual ~Convoy() = default;

  virtual bool connected() const = 0;
  // Each of these takes a step, and gives when a real car would take the next: kNever once it is done.
  virtual Instant connect() { return kNever; }
  virtual Instant close() { return kNever; }
  // Whether no relay has acknowledged its last count. A real car would store it, and hand it in later.
  virtual bool holds_count(size_t /*car*/) const { return false; }
  virtual Usage acknowledged(size_t /*car*/) const { return {}; }
  virtual uint64_t downlinks_lost(size_t /*car*/) const { return 0; }  // in bytes, as far as relays told it

  // A receiver leaves a probe. The sender calls for those, and answers them.
  virtual void beat(size_t /*car*/, bool /*report*/) {}
  virtual void repair(const Repair& repair) = 0;
  virtual void ask(size_t /*receiver*/) {}  // feedback to the sender, and a notice back
  // Due a reply's time after each heartbeat and repair. True if it is due again as long after this.
  virtual bool watch() { return false; }

  void receive(size_t car, ByteView datagram, Instant arrived) {
    usage_[car].down += datagram.size() + kIpv4HeaderBytes;
    on_datagram(car, datagram, arrived);
  }

  uint32_t number_of(size_t car) const { return setup_.car_first + car; }
  const Usage& usage(size_t car) const { return usage_[car]; }
  // Of the repairs that it was granted in the measured time, nine in ten were timely.
  bool is_served_well() const { return granted_ > 0 && 10 * timely_ >= 9 * granted_; }
  bool wanted_repairs() const { return granted_ > 0; }
  // When timely repairs came.
  Instant repaired_last() const { return repaired_.empty() ? kLongAgo : repaired_.back(); }
  Instant first_repaired(Instant after = kLongAgo) const {
    const auto found = std::ranges::upper_bound(repaired_, after);
    return found == repaired_.end() ? kNever : *found;
  }

  // For its protocol.
  void send(size_t car, const Address& to, ByteView datagram, Instant now) {
    usage_[car].up += datagram.size() + kIpv4HeaderBytes;
    meter().datagrams_up += meter().covers(now);
    setup_.socket.send(number_of(car), to, datagram);
  }
  void send(size_t car, ByteView datagram, Instant now) { send(car, setup_.relay, datagram, now); }
  void note_held(size_t car, uint64_t up) { usage_[car].up += up; }  // since before the load began
  void flush() { setup_.socket.flush(); }
  void grant(uint64_t payload, size_t car, Instant now) {
    meter().grant(payload, number_of(car), now);
    granted_ += meter().covers(now) ? 1 : 0;
  }
  void on_repair(size_t car, ByteView payload, Instant arrived) {
    const std::optional<Instant> granted = meter().deliver(payload, number_of(car), arrived);
    if (!granted) return;
    timely_ += meter().covers(*granted) ? 1 : 0;
    if (arrived > repaired_last()) repaired_.push_back(arrived);
  }
  Address address_of(size_t car) const { return setup_.socket.address_of(number_of(car)); }
  bool shares_the_relays_clock() const { return setup_.socket.shares_the_relays_clock(); }
  uint32_t cell() const { return setup_.cell; }
  Meter& meter() { return setup_.meter; }

 private:
  virtual void on_datagram(size_t car, ByteView datagram, Instant arrived) = 0;

  Setup setup_;
  std::array<Usage, kConvoyCars> usage_;
  std::vector<Instant> repaired_;
  uint64_t granted_ = 0;
  uint64_t timely_ = 0;
};

// The same in every process, so that a car can be listed before it comes.
wire::Identity identity_of(uint32_t car, const wire::Fleet& fleet);

// Its repairs take the first of the sites while that works.
std::unique_ptr<Convoy> sidelink_convoy(const Convoy::Setup& setup, const wire::Fleet& fleet,
                                        std::span<const wire::Site> sites);
struct Moves {
  Duration stay_mean{};    // until its cars begin new entries. With none, they never do
  size_t counts_held = 0;  // by each car at the start, as after an outage
};
std::unique_ptr<Convoy> moving_convoy(const Convoy::Setup& setup, const wire::Fleet& fleet,
                                      const wire::Site& site, const Moves& moves);
std::unique_ptr<Convoy> turn_convoy(const Convoy::Setup& setup);
std::unique_ptr<Convoy> bare_convoy(const Convoy::Setup& setup);

// The least that a relay can do: each datagram goes to the car that its first four bytes name. Several
// threads may run it. It never returns but for an error.
Result<> run_bare_forwarder(const Address& listen, const Address& cars);

}  // namespace sidelink::bench
