// The UDP path between a street and a process of cars, which stands for the cars' two radios. Each datagram
// is the product's own, behind a label that says whose it is and on which link.
#pragma once

#include <memory>

#include "base/ids.h"
#include "node/io/udp_socket.h"

namespace sidelink::lab::run {

class CarTunnel {
 public:
  struct Parcel {
    CarId car{};
    SiteId relay = kNoSite;  // kNoSite: on the direct link
    ByteView bytes;
  };

  CarTunnel(std::unique_ptr<node::UdpSocket> socket, const Address& peer)
      : socket_(std::move(socket)), peer_(peer) {}

  int descriptor() const { return socket_->descriptor(); }

  void send(const Parcel& parcel) {
    labelled_.clear();
    ByteWriter writer(labelled_);
    writer.put(parcel.car);
    writer.put(parcel.relay);
    writer.put_bytes(parcel.bytes);
    socket_->send(peer_, labelled_);
  }
  void flush() { socket_->flush(); }

  // Calls take(parcel, arrival) for everything that is waiting.
  template <typename Take>
  void drain(const Take& take) {
    for (bool drained = false; !drained;) {
      const node::Batch batch = socket_->receive();
      drained = batch.drained;
      for (const node::Arrival& arrival : batch.arrivals) {
        ByteReader reader(arrival.bytes);
        const Parcel parcel{reader.get<CarId>(), reader.get<SiteId>(), reader.get_rest()};
        if (reader.ok() && arrival.from == peer_) take(parcel, arrival.at);
      }
    }
  }

 private:
  std::unique_ptr<node::UdpSocket> socket_;
  Address peer_;
  Bytes labelled_;
};

}  // namespace sidelink::lab::run
