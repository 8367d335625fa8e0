// The interfaces between the parts of an emulated convoy. None of it does I/O or owns a clock, so `sim` and
// `run` share it.
//
//   EmulatedCar (the product, a camera, displays)  <- CarPort / CarHost ->  EmulatedConvoy (links, faults)
//   EmulatedConvoy  <- Network ->  Cells (queues, backhaul, cuts)  <->  relays
//
// To put a car in its own process, `run` implements CarPort beside the EmulatedConvoy and CarHost beside the
// EmulatedCar.
#pragma once

#include "base/bytes.h"
#include "lab/scenario/scenario.h"

namespace sidelink::lab {

// How many wait for a paused process. As in a socket, the newest are dropped.
inline constexpr size_t kSocketDatagramsMax = 2048;

// What a modem tells its car.
enum class ModemState : uint8_t { kUp, kDown };

// What the emulator does to a car. `arrival` is when a datagram reached it, which may be before now.
class CarPort {
 public:
  virtual ~CarPort() = default;

  virtual void receive_direct(RunTime arrival, ByteView datagram) = 0;
  // The same, for bytes that last until the next advance() returns, and so need not be copied.
  virtual void lend_direct(RunTime arrival, ByteView datagram) { receive_direct(arrival, datagram); }
  virtual void receive_cellular(RunTime arrival, SiteId relay, ByteView datagram) = 0;
  // Called once after every start, and then whenever either changes.
  virtual void set_coverage(SiteId site, ModemState modem) = 0;
  // What its radio says of the channel, ten times a second, if the scenario has the direct resend on.
  virtual void set_busy_share(double /*share*/) {}

  // At time zero, and again after a kill. A call that comes after `due` is a stall, which loses no picture
  // that the camera still holds.
  virtual void start(RunTime due) = 0;
  virtual void kill() = 0;
  virtual void set_paused(bool paused) = 0;

  // Does what is due, and says when to call again. It is also called after each batch of the calls above.
  // A car in another process has nothing to do here, and answers kEndOfTime.
  virtual RunTime advance() = 0;
};

// What a car needs around it.
class CarHost {
 public:
  virtual ~CarHost() = default;

  virtual RunTime now() = 0;  // read afresh before each send and each showing
  virtual void send_direct(ByteView datagram) = 0;
  virtual void reserve(Duration /*period*/, size_t /*bytes*/) {}  // for video, on a radio with slots
  virtual void send_cellular(SiteId relay, ByteView datagram) = 0;
};

// A cellular datagram between a car's leg and a relay.
struct CellDatagram {
  CarId car{};
  uint32_t address = 0;  // which of the car's source addresses: CellularLeg::address_at
  SiteId relay{};
  RunTime sent{};  // by the car or the relay
  Bytes bytes;
};

// It has survived the car's leg, and goes on through Cells::carry_up.
struct Uplink {
  CellDatagram datagram;
  SiteId cell{};
  RunTime at_cell{};  // at least the least leg delay after it was sent
  bool in_spike = false;
  bool copy = false;  // made by the network, so neither billed nor recorded
};

// What a convoy needs around it.
class Network {
 public:
  virtual ~Network() = default;
  virtual RunTime now() = 0;
  virtual void uplink(Uplink uplink) = 0;  // called as the car sends
};

// The records count true time as instants from zero.
constexpr Instant recorded(RunTime time) { return Instant{time}; }

}  // namespace sidelink::lab
