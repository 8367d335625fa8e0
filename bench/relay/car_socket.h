// One socket on loopback for any number of cars. Car N has the address 127.1.0.0 + N, so a relay can no more
// merge datagrams for two cars than it could on a real network.
//
// Nobody waits on it, because on loopback the relay would pay for waking the reader. The kernel's stamps keep
// the timing exact.
#pragma once

#include <functional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/result.h"
#include "base/time.h"

namespace sidelink::bench {

Address car_address(uint32_t car, uint16_t port);

class CarSocket {
 public:
  using Reader = std::function<void(uint32_t car, ByteView datagram, Instant arrived)>;

  // With `offload`, a car's datagrams of one size cross loopback as one, both ways (GSO and GRO).
  Result<> open(uint16_t relay_port, bool offload);
  uint16_t port() const { return port_; }

  void send(uint32_t car, ByteView datagram);
  void flush();
  size_t receive(const Reader& reader);  // one batch. Gives its size
  uint64_t dropped() const;              // because it was not read in time

 private:
  Descriptor socket_;
  uint16_t port_ = 0;
  uint16_t relay_port_ = 0;
  bool offload_ = false;
  uint32_t run_car_ = 0;
  uint16_t run_size_ = 0;  // of each datagram
  Bytes run_;
  Bytes arrivals_;
};

}  // namespace sidelink::bench
