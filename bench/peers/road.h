// The UDP proxy between a peer's ends, on loopback. It holds each datagram for as long as the route says,
// on a thread of its own.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>
#include <thread>

#include "node/io/event_loop.h"
#include "node/io/udp_socket.h"
#include "peers/route.h"

namespace sidelink::bench {

class Road {
 public:
  using Ends = std::array<Address, 2>;  // by Side
  using Classify = std::function<Contents(ByteView datagram)>;

  // `zero` is the scenario's time zero on the system clock.
  Road(Route& route, Instant zero);
  ~Road() { stop(); }

  // Joins that receiver's session's sockets at `listeners`, and says where each of them is to send.
  Result<Ends> open_lane(uint32_t receiver, const Ends& listeners, Classify classify);

  // After this the route and lags() may be read.
  void stop();
  const std::vector<Duration>& lags() const { return lags_; }  // how late each datagram was let go

 private:
  struct Lane {
    uint32_t receiver;
    Ends listeners;
    Classify classify;
    std::array<std::unique_ptr<node::UdpSocket>, 2> sockets;
  };
  struct Held {
    Lane* lane;
    Side to;
    Bytes bytes;
  };

  Instant cycle();
  void take_in(Lane& lane, Side from);

  Route& route_;
  Instant zero_;
  std::list<Lane> lanes_;
  std::multimap<Instant, Held> held_;
  std::vector<Duration> lags_;
  node::EventLoop loop_;
  node::Task task_;
  std::thread thread_;
};

}  // namespace sidelink::bench
