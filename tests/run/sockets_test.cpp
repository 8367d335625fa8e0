// The pieces of a run that own sockets, against plain sockets on loopback.
#include <gtest/gtest.h>
#include <poll.h>

#include "lab/run/backhaul_port.h"
#include "lab/run/cell_exchange.h"
#include "lab/run/ports.h"

namespace sidelink::lab::run {
namespace {

const Bytes kPayload{1, 2, 3};

std::unique_ptr<node::UdpSocket> open_socket() {
  return node::UdpSocket::open({.bind = loopback_address(0)}).value();
}

bool becomes_readable(int descriptor, int patience_ms = 10'000) {
  pollfd wanted{descriptor, POLLIN};
  return poll(&wanted, 1, patience_ms) == 1;
}

template <typename Condition>
bool run_until(node::EventLoop& loop, const Condition& condition) {
  for (const Instant give_up = node::system_now() + 10s; !condition() && node::system_now() < give_up;)
    loop.run(node::system_now() + 1ms);
  return condition();
}

TEST(RelayPorts, AreRefusedToASecondRun) {
  const RelayPorts first = reserve_ports(loopback_address(0)).value();
  EXPECT_FALSE(reserve_ports(first.traffic->local_address()));
}

TEST(CellSockets, ANewAddressIsANewPortAndTheOldOneIsStillMetered) {
  const auto relay = open_socket();
  const auto stranger = open_socket();
  const RunSetup run_setup{.relays = {relay->local_address()}, .cars = loopback_address(0)};
  CellSockets sockets = CellSockets::open(run_setup).value();
  ASSERT_TRUE(sockets.add_car(CarId{7}));
  std::vector<Address> sources;
  for (const uint32_t address : {0, 1}) {
    ASSERT_TRUE(sockets.send({CarId{7}, address, SiteId{0}, {}, kPayload}));
    sockets.flush();
    ASSERT_TRUE(becomes_readable(relay->descriptor()));
    sources.push_back(relay->receive().arrivals[0].from);
  }
  EXPECT_NE(sources[0], sources[1]);

  for (node::UdpSocket* socket : {stranger.get(), relay.get()}) {
    socket->send(sources[0], kPayload);
    socket->flush();
  }
  std::vector<CellDatagram> seen;
  while (seen.empty() && becomes_readable(sockets.descriptor()))
    sockets.receive({},
                    [&](CellDatagram datagram, RunTime /*arrived*/) { seen.push_back(std::move(datagram)); });
  ASSERT_EQ(seen.size(), 1);
  EXPECT_EQ(seen[0].car, CarId{7});
  EXPECT_EQ(seen[0].address, 0);
}

TEST(BackhaulPort, DelaysAndCutsOnlyWhatGoesToRelays) {
  const auto own = open_socket();
  const auto peer = open_socket();
  const auto cut_off = open_socket();
  const auto car = open_socket();
  const Scenario scenario{.city = {.backhaul_delay_ms = 5},
                          .events = {{.fault = Fault::kCut, .sites = {SiteId{2}}}}};
  node::EventLoop loop;
  const Instant sent = node::system_now();
  BackhaulEnd end{.site = SiteId{0}, .zero = sent};
  BackhaulPort port(loop, *own, scenario,
                    {.relays = {own->local_address(), peer->local_address(), cut_off->local_address()}}, end);
  port.send(cut_off->local_address(), kPayload, kNever);
  port.send(peer->local_address(), kPayload, kNever);
  port.send(car->local_address(), kPayload, sent - 1s);
  port.send(car->local_address(), kPayload, kNever);
  port.flush();
  EXPECT_EQ(std::vector(port.unsent().begin(), port.unsent().end()), std::vector<size_t>{2});
  EXPECT_TRUE(becomes_readable(car->descriptor()));

  ASSERT_TRUE(run_until(loop, [&] { return becomes_readable(peer->descriptor(), 0); }));
  EXPECT_GE(peer->receive().arrivals[0].at - sent, 4900us);
  EXPECT_FALSE(becomes_readable(cut_off->descriptor(), 0));
}

TEST(CellExchange, OneMachinesLoadQueuesInAnothersCell) {
  const CitySpec city{.sites = 2, .cell_uplink_mbps = 8};
  const RunClock clock{node::system_now()};
  node::EventLoop loop;
  std::array sockets{open_socket(), open_socket()};
  const std::array addresses{sockets[0]->local_address(), sockets[1]->local_address()};
  std::array<std::array<SiteShare, 2>, 2> shares;
  std::array<std::array<CellLoad, 2>, 2> loads{};
  const CellExchange busy(loop, std::move(sockets[0]), {addresses[1]}, city, shares[0], loads[0], clock);
  const CellExchange idle(loop, std::move(sockets[1]), {addresses[0]}, city, shares[1], loads[1], clock);

  loads[0][1].up = 100'000'000;  // 100 s of that cell
  EXPECT_TRUE(run_until(loop, [&] { return !shares[1][1].uplink.admit(clock.now(), 0, 8); }));
  EXPECT_TRUE(shares[1][0].uplink.admit(clock.now(), 0, 8));
  EXPECT_TRUE(shares[1][1].downlink.admit(clock.now(), 0, 8));
}

}  // namespace
}  // namespace sidelink::lab::run
