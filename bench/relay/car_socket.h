// The network of any number of cars. For a relay on this machine they have one socket, and car N has the Nth
// address of a local block, so a relay can no more merge datagrams for two cars than it could on a real
// network. For a relay on another machine they share this one's address and some ports, and a downlink's
// stream tells whose it is.
//
// Nobody waits on it, because on loopback the relay would pay for waking the reader. The kernel's stamps keep
// the timing exact.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace sidelink::bench {

// `block` is the IPv4 address of car 0.
Address car_address(const Address& block, uint32_t car, uint16_t port);

class CarSocket {
 public:
  using Reader = std::function<void(uint32_t car, ByteView datagram, Instant arrived)>;

  // With `offload`, a car's datagrams of one size cross loopback as one, both ways (GSO and GRO).
  // There is no `block` if the relay is on another machine.
  Result<> open(const std::optional<Address>& block, bool offload);
  bool shares_the_relays_clock() const { return block_.has_value(); }
  Address address_of(uint32_t car) const { return car_address(block_.value(), car, port_); }
  void expect(StreamId stream, uint32_t car_first) { car_firsts_[stream] = car_first; }

  void send(uint32_t car, const Address& to, ByteView datagram);
  void flush();
  size_t receive(const Reader& reader);  // one batch. Gives its size
  uint64_t dropped() const;              // because it was not read in time

 private:
  Result<> add_socket();
  size_t receive(size_t index, const Reader& reader);
  uint32_t car_of(size_t index, ByteView datagram) const;

  std::vector<Descriptor> sockets_;  // a car's is its number modulo their count
  Descriptor poll_;
  absl::flat_hash_map<StreamId, uint32_t> car_firsts_;
  uint16_t port_ = 0;
  std::optional<Address> block_;
  bool offload_ = false;
  uint32_t run_car_ = 0;
  Address run_to_;
  uint16_t run_size_ = 0;  // of each datagram
  Bytes run_;
  Bytes arrivals_;
};

}  // namespace sidelink::bench
