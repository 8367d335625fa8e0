#include "peers/road.h"

#include <future>

#include "node/io/clock.h"

namespace sidelink::bench {

Road::Road(Route& route, Instant zero)
    : route_(route),
      zero_(zero),
      task_(loop_, [this] { return cycle(); }),
      thread_([this] { loop_.run(); }) {}

void Road::stop() {
  if (!thread_.joinable()) return;
  loop_.stop();
  thread_.join();
}

Result<Road::Ends> Road::open_lane(uint32_t receiver, const Ends& listeners, Classify classify) {
  Lane lane{receiver, listeners, std::move(classify)};
  Ends doors;
  for (const Side side : {kSender, kReceiver}) {
    auto socket = node::UdpSocket::open({.bind = loopback_address(0), .offload = false});
    if (!socket) return fail(socket.error());
    doors[side] = (*socket)->local_address();
    lane.sockets[side] = std::move(*socket);
  }
  std::promise<void> opened;
  loop_.post([&] {
    for (const auto& socket : lanes_.emplace_back(std::move(lane)).sockets) task_.watch(socket->descriptor());
    opened.set_value();
  });
  opened.get_future().wait();
  return doors;
}

void Road::take_in(Lane& lane, Side from) {
  for (const node::Arrival& datagram : lane.sockets[from]->receive().arrivals) {
    const RunTime arrival = route_.carry(lane.receiver, from, datagram.at - zero_, datagram.bytes.size(),
                                         lane.classify(datagram.bytes));
    if (arrival == lab::kEndOfTime) continue;
    held_.emplace(zero_ + arrival, Held{&lane, other(from), {datagram.bytes.begin(), datagram.bytes.end()}});
  }
}

Instant Road::cycle() {
  for (Lane& lane : lanes_)
    for (const Side side : {kSender, kReceiver}) take_in(lane, side);

  const Instant now = node::system_now();
  for (; !held_.empty() && held_.begin()->first <= now; held_.erase(held_.begin())) {
    const auto& [due, held] = *held_.begin();
    held.lane->sockets[held.to]->send(held.lane->listeners[held.to], held.bytes);
    held.lane->sockets[held.to]->flush();
    lags_.push_back(now - due);
  }
  return held_.empty() ? kNever : held_.begin()->first;
}

}  // namespace sidelink::bench
