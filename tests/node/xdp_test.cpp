// The AF_XDP datapath, on a veth pair of its own. The kernel at the far end judges what it sends.
#include <gmock/gmock.h>
#include <poll.h>

#include <filesystem>
#include <set>
#include <thread>

#include "node/cable.h"
#include "node/io/clock.h"
#include "node/relay/steering.h"
#include "node/relay/xdp_datapath.h"
#include "node/xdp/frames.h"
#include "node/xdp/link.h"
#include "node/xdp/outlet.h"
#include "node/xdp/sorter.h"
#include "wire/cellular.h"

namespace sidelink::node {
namespace {

using testing::HasSubstr;

constexpr size_t kWorkers = 3;
constexpr uint16_t kPort = 7400;

bool await(const std::function<bool()>& done) {
  for (const Instant until = system_now() + 20s; !done(); std::this_thread::sleep_for(100us))
    if (system_now() > until) return false;
  return true;
}

Bytes uplink(wire::Kind kind, uint64_t stream, size_t size = 40) {
  Bytes datagram = wire::begin_cellular({.kind = kind, .stream = StreamId{stream}});
  datagram.resize(size);
  return datagram;
}

TEST(XdpFrames, ReadBackAsWrittenAndNoDamageReadsPastTheirEnd) {
  SeededEntropy entropy(1);
  for (int count = 0; count < 20'000; ++count) {
    const bool ipv6 = count % 2 == 0;
    const Address from = *parse_address(ipv6 ? "[fd64::7]:9" : "10.64.0.7:9");
    const Address to = *parse_address(ipv6 ? "[fd00::2]:7" : "10.9.0.2:7");
    Bytes space(xdp::kHeadersBytesMax + entropy.next() % 1233);
    entropy.fill(space);
    const std::span payload = std::span(space).subspan(xdp::kHeadersBytesMax);
    const size_t headers = xdp::write_headers(payload, from, to, {}, count);
    Bytes frame(payload.begin() - static_cast<ptrdiff_t>(headers), payload.end());
    frame.resize(frame.size() + count % 3);  // as Ethernet pads a short one
    const xdp::Datagram read = xdp::read_frame(frame).value();
    ASSERT_EQ(std::pair(read.from, read.to), std::pair(from, to));
    ASSERT_TRUE(std::ranges::equal(read.bytes, payload));
    frame[entropy.next() % headers] ^= 1 + entropy.next() % 255;
    frame.resize(count % 5 == 0 ? entropy.next() % frame.size() : frame.size());
    if (const auto damaged = xdp::read_frame(frame)) {
      ASSERT_LE(damaged->bytes.data() + damaged->bytes.size(), frame.data() + frame.size());
    }
  }
}

TEST(XdpFrames, ThoseThatNoRouterWouldHavePassedAreRefused) {
  for (const char* source : {"127.0.0.1:9", "224.0.0.1:9", "[::1]:9", "[ff02::1]:9", "[fe80::1]:9"}) {
    const Address from = *parse_address(source);
    Bytes space(100);
    const size_t headers = xdp::write_headers(std::span(space).last(20), from, from, {}, 0);
    EXPECT_FALSE(xdp::read_frame(ByteView(space).last(20 + headers))) << source;
  }
}

bool is_readable(const Port* port) {
  pollfd wanted{port->descriptor(), POLLIN};
  return poll(&wanted, 1, 0) == 1;
}

// Its parameter says whether the cars have IPv6. The relay listens on every address.
class Xdp : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (!cable_.works()) GTEST_SKIP() << "cannot make a veth pair";
    first_ = open_socket();
    datapaths_ = open_xdp_datapaths(*first_, kWorkers, 0us).value();
    car_ = open_car();
    greet();
  }

  static std::unique_ptr<UdpSocket> open_socket(uint16_t port = kPort, const char* link = Cable::kLink) {
    return UdpSocket::open(
               {.bind = {.port = port}, .interface = link, .billed = true, .counted = true, .serves = true})
        .value();
  }
  std::unique_ptr<UdpSocket> open_car() const {
    return cable_.at_cars([&] { return UdpSocket::open({.bind = cable_.car(), .offload = false}).value(); });
  }
  Port& sender() { return *datapaths_[0]->lanes().back(); }

  void send_up(UdpSocket& car, const Bytes& datagram) const {
    car.send(cable_.relay(kPort), datagram);
    car.flush();
  }
  static std::optional<Arrival> next(Port& port) {
    Batch batch;
    await([&] { return !(batch = port.receive()).arrivals.empty(); });
    return batch.arrivals.size() == 1 ? std::optional(batch.arrivals[0]) : std::nullopt;
  }

  // Until the kernel has found the gateway, and the relay answers by AF_XDP.
  void greet() {
    send_up(*car_, uplink(wire::Kind::kHeartbeat, 0));
    ASSERT_TRUE(next(sender()));
    ASSERT_TRUE(await([&] { return passes_the_stack_by(100); }));
  }
  bool passes_the_stack_by(size_t bytes) {
    const uint64_t before = sender().counters().datagrams_by_xdp;
    EXPECT_EQ(deliver(sender(), {bytes}), 1);
    return sender().counters().datagrams_by_xdp > before;
  }

  // Sends datagrams of those sizes, and gives how many arrived. Those must be just the ones that it says
  // left.
  size_t deliver(auto& port, const std::vector<size_t>& sizes) {
    std::map<uint64_t, Bytes> sent;
    const uint64_t first = ticket_;
    for (const size_t size : sizes) {
      Bytes& datagram = sent[ticket_];
      ByteWriter(datagram).put(ticket_);
      datagram.resize(size);
      entropy_.fill(std::span(datagram).subspan(sizeof ticket_));
      if constexpr (std::is_same_v<decltype(port), Port&>)
        EXPECT_TRUE(port.send_billed(car_->local_address(), datagram, kNever, ticket_++));
      else
        port.send(car_->local_address(), datagram, kNever, ticket_++);
    }
    port.flush();
    std::vector<Fate> fates;
    for (const size_t place : port.unsent()) fates.push_back({first + place, false});
    EXPECT_TRUE(await([&] { return port.take_fates(fates), fates.size() >= sizes.size(); }));
    EXPECT_EQ(fates.size(), sizes.size());
    std::multiset<uint64_t> left, arrived;
    for (const Fate& fate : fates)
      if (fate.left) left.insert(fate.ticket);
    await([&] {
      for (const Arrival& each : car_->receive().arrivals) {
        const uint64_t ticket = *arrived.insert(ByteReader(each.bytes).get<uint64_t>());
        EXPECT_TRUE(std::ranges::equal(each.bytes, sent[ticket]));
        EXPECT_EQ(each.from, cable_.relay(each.from.port));
      }
      return arrived.size() >= left.size();
    });
    EXPECT_EQ(arrived, left);
    return arrived.size();
  }

  SeededEntropy entropy_{1};
  Cable cable_{GetParam()};
  std::unique_ptr<UdpSocket> first_;
  Datapaths datapaths_;
  std::unique_ptr<UdpSocket> car_;
  uint64_t ticket_ = 1;
};

INSTANTIATE_TEST_SUITE_P(Families, Xdp, testing::Bool(),
                         [](auto each) { return each.param ? "Ipv6" : "Ipv4"; });

TEST_P(Xdp, EachUplinkComesByAnyQueueToItsWorkerAndLaneAndAllElseToTheKernel) {
  for (int count = 0; count < 1000; ++count) {
    if (count % 20 == 0) car_ = open_car();  // the port picks the queue
    Bytes datagram(1 + entropy_.next() % (count % 3 == 0 ? wire::kDatagramBytesMax : 20));
    entropy_.fill(datagram);
    if (count % 4 != 0) datagram[0] = wire::first_byte(static_cast<wire::Kind>(datagram[0] % 16));
    const std::optional<size_t> worker = worker_of(datagram, kWorkers);
    Port& lane =
        worker ? *datapaths_[*worker]->lanes()[wire::is_grant(*wire::kind_of(datagram)) ? 0 : 1] : *first_;
    const uint64_t before = lane.counters().datagrams_by_xdp;
    const Instant sent = system_now();
    send_up(*car_, datagram);
    const Arrival arrival = next(lane).value();
    ASSERT_TRUE(std::ranges::equal(arrival.bytes, datagram));
    ASSERT_EQ(arrival.from, car_->local_address());
    ASSERT_GE(arrival.at, sent);
    ASSERT_EQ(lane.counters().datagrams_by_xdp - before, worker ? 1 : 0) << count;
  }
}

TEST_P(Xdp, AnUplinkForAnotherPortOrHostIsLeftAlone) {
  const auto other = open_socket(kPort + 1);
  car_->send(cable_.relay(kPort + 1), uplink(wire::Kind::kHeartbeat, 0));
  car_->send(*parse_address(GetParam() ? "[fd77::1]:7400" : "192.0.2.1:7400"),
             uplink(wire::Kind::kHeartbeat, 0));
  send_up(*car_, uplink(wire::Kind::kHeartbeat, 0, 41));
  EXPECT_TRUE(next(*other));
  EXPECT_EQ(next(sender()).value().bytes.size(), 41);
}

TEST_P(Xdp, ItAnswersFromAnAddressThatItHasBeenGivenSince) {
  ASSERT_TRUE(shell("ip address add 10.9.0.3/24 dev eth0; ip address add fd00::3/64 dev eth0 nodad"));
  const Address added = *parse_address(GetParam() ? "[fd00::3]:7400" : "10.9.0.3:7400");
  sender().flush();
  const uint64_t before = sender().counters().datagrams_by_xdp;
  car_->send(added, uplink(wire::Kind::kHeartbeat, 0));
  car_->flush();
  sender().send(next(sender()).value().from, Bytes(20), kNever);
  sender().flush();
  EXPECT_EQ(next(*car_).value().from, added);
  EXPECT_EQ(sender().counters().datagrams_by_xdp - before, 2);
}

TEST_P(Xdp, TheProgramDropsWhatTheDoorOfThatWorkerDoesNotAdmit) {
  for (uint32_t key = 0; key < 20; ++key) {
    relay::DoorRule rule{.factor = static_cast<uint32_t>(entropy_.next()) | 1,
                         .start = static_cast<uint32_t>(entropy_.next()),
                         .last_place = UINT32_MAX / 4 * 3};
    while (rule.bars.size() + 1 < relay::DoorRule::kBarsMax - key)
      rule.bars.push_back({static_cast<uint32_t>(rule.bars.size()), 5});
    rule.bars.push_back(relay::DoorRule::Bar::of(key, cable_.car()));
    rule = rule.coarse();
    datapaths_[1]->admit(rule);
    std::multiset<Bytes> admitted, arrived;
    for (uint64_t stream = 0; stream < 60; ++stream) {
      const Bytes datagram = uplink(wire::Kind::kUpload, stream);
      if (stream % kWorkers != 1 || rule.admits(datagram, cable_.car())) admitted.insert(datagram);
      send_up(*car_, datagram);
    }
    const Bytes last = *admitted.insert(uplink(wire::Kind::kUpload, 0, 41));
    send_up(*car_, last);
    const auto read = [&] {
      for (const auto& datapath : datapaths_) {
        for (const Arrival& each : datapath->lanes()[0]->receive().arrivals)
          arrived.emplace(each.bytes.begin(), each.bytes.end());
      }
      return arrived.contains(last);
    };
    await(read);
    read();
    ASSERT_EQ(arrived, admitted) << key;
  }
}

TEST_P(Xdp, WhatCameWhileNobodyLookedSaysSo) {
  sender().receive();
  const Instant sent = system_now();
  send_up(*car_, uplink(wire::Kind::kHeartbeat, 0));
  std::this_thread::sleep_for(5 * xdp::kLookEvery);
  const Arrival arrival = next(sender()).value();
  EXPECT_LE(arrival.at - arrival.doubt, sent);
}

TEST_P(Xdp, WorkersThatSleepAreWokenForWhatComesByAnyQueue) {
  for (uint64_t stream = 0; stream < 60; ++stream) {
    if (stream % 5 == 0) car_ = open_car();
    for (const auto& datapath : datapaths_) datapath->set_polled(false);
    send_up(*car_, uplink(stream % 4 < 2 ? wire::Kind::kUpload : wire::Kind::kHeartbeat, stream));
    const auto serve_those_woken = [&] {
      size_t arrived = 0;
      for (const auto& datapath : datapaths_) {
        if (std::ranges::none_of(datapath->lanes(), is_readable)) continue;
        for (Port* lane : datapath->lanes()) arrived += lane->receive().arrivals.size();
        datapath->set_polled(false);
      }
      return arrived == 1;
    };
    ASSERT_TRUE(await(serve_those_woken)) << stream;
    for (const auto& datapath : datapaths_) ASSERT_TRUE(std::ranges::none_of(datapath->lanes(), is_readable));
  }
}

TEST_P(Xdp, AWorkerThatReadsNothingTakesNoFramesFromTheOthers) {
  for (int round = 0; round < 400; ++round) {
    for (int count = 0; count < 50; ++count) send_up(*car_, uplink(wire::Kind::kUpload, 1));
    send_up(*car_, uplink(wire::Kind::kHeartbeat, 0));
    ASSERT_TRUE(next(sender())) << round;
  }
  Port& full = *datapaths_[1]->lanes()[0];
  size_t arrived = 0;
  for (Batch batch{.drained = false}; !batch.drained;) arrived += (batch = full.receive()).arrivals.size();
  EXPECT_EQ(arrived + full.counters().kernel_drops, 400 * 50);
}

// The kernel closes a dead process's one by one, and each takes up to 50 ms.
TEST_P(Xdp, ItHasOneSocketForEachQueueAndOneForEachWorker) {
  size_t sockets = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    int family = 0;
    socklen_t size = sizeof family;
    getsockopt(std::stoi(entry.path().filename()), SOL_SOCKET, SO_DOMAIN, &family, &size);
    sockets += family == AF_XDP ? 1 : 0;
  }
  EXPECT_EQ(sockets, xdp::examine(Cable::kLink).value().queues_in + kWorkers);
}

TEST_P(Xdp, ALateDatagramIsNotSent) {
  for (const Instant send_by : {kNever, system_now() - 1us, kNever})
    sender().send(car_->local_address(), Bytes(20), send_by);
  sender().flush();
  EXPECT_THAT(sender().unsent(), testing::ElementsAre(1));
  EXPECT_EQ(sender().counters().expired, 1);
}

TEST_P(Xdp, ItTellsJustWhichFramesTheDriverDroppedInBatchesAndOneByOne) {
  datapaths_.clear();
  first_ =
      UdpSocket::open({.bind = cable_.relay(kPort + 1), .interface = Cable::kLink, .counted = true}).value();
  const unsigned link = index_of(Cable::kLink, Descriptor());
  const auto queue = xdp::Queue::open({link, 0, 1, 2 * xdp::Outlet::kFrames, 5s}).value();
  ASSERT_TRUE(
      cable_.shell_at_cars("ip link set eth0 mtu 1280"));  // longer frames are then dropped at our end
  for (const uint32_t batch : {32, 1}) {
    xdp::Outlet outlet = xdp::Outlet::open({queue, link, {}, batch}, *first_).value();
    for (int round = 0; round < 100; ++round) {
      std::vector<size_t> sizes(1 + entropy_.next() % 80);
      for (size_t& size : sizes) size = entropy_.next() % 3 == 0 ? 1400 : 8 + entropy_.next() % 1200;
      ASSERT_EQ(deliver(outlet, sizes), sizes.size() - std::ranges::count(sizes, 1400));
    }
    EXPECT_EQ(first_->counters().datagrams_out, 0);
  }
}

TEST_P(Xdp, NothingLeavesWithoutACarrierOrWhileTheLinkIsDownOrComesOutLater) {
  ASSERT_TRUE(cable_.shell_at_cars("ip link set eth0 down"));
  EXPECT_EQ(deliver(sender(), {100, 100}), 0);
  ASSERT_TRUE(shell("ip link set eth0 down"));
  EXPECT_EQ(deliver(sender(), {100, 100}), 0);
}

// The far end then reads its ring of 256 frames only every so often.
TEST_P(Xdp, WhatADriverHasNoRoomForWaitsOrIsToldToBeLost) {
  ASSERT_TRUE(shell("tc qdisc add dev eth0 root pfifo limit 2000"));
  for (const char* rest_ns : {"2000000", "100000000"}) {
    ASSERT_TRUE(cable_.shell_at_cars(
        fmt::format("ethtool -K eth0 gro on; unshare --mount sh -ec 'mount -t sysfs none /sys; cd "
                    "/sys/class/net/eth0; echo 5 > napi_defer_hard_irqs; echo {} > gro_flush_timeout'",
                    rest_ns)));
    for (int round = 0; round < 3; ++round) EXPECT_GE(deliver(sender(), std::vector<size_t>(600, 100)), 256);
  }
  EXPECT_TRUE(await([&] { return passes_the_stack_by(100); }));
}

TEST_P(Xdp, ItFollowsItsGatewayToAnotherAddressAndLetsTheKernelCheckOnAStaleOne) {
  ASSERT_TRUE(cable_.shell_at_cars("ip link set eth0 address 02:00:00:00:00:09"));
  ASSERT_TRUE(shell("ip neigh flush dev eth0"));
  EXPECT_FALSE(passes_the_stack_by(100));
  EXPECT_TRUE(await([&] { return passes_the_stack_by(100); }));

  const char* gateway = GetParam() ? "fd00::1" : "10.9.0.1";
  ASSERT_TRUE(shell(fmt::format("ip neigh replace {} dev eth0 lladdr 02:00:00:00:00:09 nud stale", gateway)));
  EXPECT_FALSE(passes_the_stack_by(100));
  EXPECT_FALSE(shell(fmt::format("ip neigh show {} | grep -q STALE", gateway)));
  EXPECT_TRUE(passes_the_stack_by(100));

  // Only what goes to the new gateway's own hardware address arrives.
  ASSERT_TRUE(
      cable_.shell_at_cars("ip link set eth0 address 02:00:00:00:00:0a; ip address add 10.9.0.8/24 dev eth0;"
                           "ip address add fd00::8/64 dev eth0 nodad"));
  ASSERT_TRUE(shell("ip route replace default via 10.9.0.8; ip route replace default via fd00::8"));
  EXPECT_TRUE(await([&] { return passes_the_stack_by(100); }));
}

TEST_P(Xdp, TheKernelCutsUpAndJoinsWhatIsTooLongForItsRoute) {
  const size_t longest = GetParam() ? 1400 : wire::kDatagramBytesMax;
  const std::string narrow =
      "ip route replace default via 10.9.0.{0} mtu 1000; ip route replace default via fd00::{0} mtu 1280";
  ASSERT_TRUE(shell(fmt::format(fmt::runtime(narrow), 1)));
  EXPECT_FALSE(passes_the_stack_by(longest));
  EXPECT_TRUE(passes_the_stack_by(900));
  ASSERT_TRUE(cable_.shell_at_cars(fmt::format(fmt::runtime(narrow), 2)));
  send_up(*car_, uplink(wire::Kind::kUpload, 1, longest));
  EXPECT_EQ(next(*datapaths_[1]->lanes()[0]).value().bytes.size(), longest);
}

TEST_P(Xdp, ItSaysWhyItCannotStartAndStartsAgainOnceTheLastHasGone) {
  const auto refusal = [](const char* link) {
    return open_xdp_datapaths(*open_socket(kPort + 1, link), 1, 0us).error().message;
  };
  EXPECT_THAT(refusal("eth0"), HasSubstr("\"eth0\": another program has AF_XDP on its queue 0"));
  EXPECT_THAT(refusal("lo"), HasSubstr("it is no Ethernet"));
  ASSERT_TRUE(shell("ip link add br0 type bridge; ip link add port master br0 type veth peer name far"));
  EXPECT_THAT(refusal("br0"), HasSubstr("it is a bridge"));
  EXPECT_THAT(refusal("port"), HasSubstr("it is part of a bridge"));
  datapaths_.clear();
  datapaths_ = open_xdp_datapaths(*first_, kWorkers, 20s).value();
  greet();
}

}  // namespace
}  // namespace sidelink::node
