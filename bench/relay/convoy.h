// A sender and three receivers as a relay sees them: four sockets that speak that relay's protocol. There is
// no video or direct link behind them. The generator says when to send what.
#pragma once

#include <memory>

#include "base/frame.h"
#include "node/io/udp_socket.h"
#include "relay/meter.h"
#include "wire/fleet.h"

namespace sidelink::bench {

inline constexpr size_t kConvoyCars = 1 + kReceiversMax;
inline constexpr size_t kSender = 0;

// Car N listens at 127.1.0.0 + N. All share one port, so that they do not use up the machine's free ones.
Address car_address(uint32_t car, uint16_t port);

// Every payload ends with the time at which it was sent.
void stamp_payload(Bytes& datagram, Instant now);
Instant payload_stamp(ByteView payload);

struct Repair {
  uint16_t packets = 1;
  size_t receiver = 1;
  bool released_again = false;  // a second receiver is then served from the relay's cache
};

class Convoy;

// Sockets that should soon hold something, oldest first. They are read a little later and never waited on,
// because on loopback the relay would pay for waking their reader. The kernel's stamps keep the timing exact.
struct Expected {
  Instant since;
  Convoy* convoy;
  size_t car;
};

class Convoy {
 public:
  struct Setup {
    std::deque<Expected>& expected;
    Meter& meter;
    Address relay;
    uint32_t car_first = 0;
  };

  explicit Convoy(const Setup& setup) : setup_(setup) {}
  virtual ~Convoy() = default;

  // A port of 0 is replaced by the one that the kernel chose.
  Result<> open(uint16_t& port, bool offload);

  void receive(size_t car);

  virtual bool connected() const = 0;
  virtual Instant connected_at() const { return kLongAgo; }  // when the last of its cars was, if it knows
  virtual void keep_connecting() {}  // reads the relay's answers, and asks again when a real car would
  virtual void beat(size_t car, bool report) = 0;  // connects that car, and from then on keeps it connected
  virtual void repair(const Repair& repair) = 0;
  virtual void ask(size_t /*receiver*/, bool /*answered*/) {}  // feedback to the sender, and a notice back

 protected:
  virtual void on_datagram(size_t car, const node::Arrival& arrival) = 0;

  void send(size_t car, ByteView datagram, Instant now);
  void expect(size_t car, Instant now) { setup_.expected.push_back({now, this, car}); }
  void flush(size_t car) { sockets_[car]->flush(); }
  Address address_of(size_t car) const { return sockets_[car]->local_address(); }
  uint32_t number_of(size_t car) const { return setup_.car_first + car; }
  Meter& meter() { return setup_.meter; }

 private:
  Setup setup_;
  std::array<std::unique_ptr<node::UdpSocket>, kConvoyCars> sockets_;
};

// The same in every process, so that a car can be listed before it comes.
wire::Identity identity_of(uint32_t car, const wire::Fleet& fleet);

std::unique_ptr<Convoy> sidelink_convoy(const Convoy::Setup& setup, const wire::Fleet& fleet, SiteId site,
                                        const wire::PublicKey& relay_key);
std::unique_ptr<Convoy> turn_convoy(const Convoy::Setup& setup);
std::unique_ptr<Convoy> bare_convoy(const Convoy::Setup& setup);

// The least that a relay can do: each datagram goes to the car that its first four bytes name. Never returns
// but for an error.
Result<> run_bare_forwarder(const Address& listen);

}  // namespace sidelink::bench
