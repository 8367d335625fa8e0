// Which datagrams a counted socket says have left, against what the far end of its cable received.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/capability.h>
#include <poll.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <fstream>
#include <set>
#include <thread>

#include "base/random.h"
#include "car/common/output.h"
#include "node/car/links/modem.h"
#include "node/io/socket_options.h"
#include "node/io/tickets.h"
#include "node/io/transmit_timestamps.h"
#include "support/known_bug.h"

namespace sidelink::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

void shell(const std::string& script) { ASSERT_EQ(std::system(script.c_str()), 0) << script; }

bool await(const std::function<bool()>& done) {
  for (int tries = 0; tries < 5000 && !done(); ++tries) std::this_thread::sleep_for(2ms);
  return done();
}

struct Variant {
  bool ipv6 = false;
  bool stamps_are_copies = false;  // as before Linux 6.13
};
void PrintTo(const Variant& variant, std::ostream* out) {
  *out << (variant.ipv6 ? "IPv6" : "IPv4") << (variant.stamps_are_copies ? "Copies" : "");
}
constexpr std::array<Variant, 4> kVariants{{{false, false}, {false, true}, {true, false}, {true, true}}};

// The test's thread moves to a network namespace of its own. A cable joins `modem` to `cell`, which is in
// another, and is the gateway to the relays' addresses.
class Outflows : public testing::TestWithParam<Variant> {
 protected:
  static Descriptor this_namespace() { return Descriptor(::open("/proc/thread-self/ns/net", O_RDONLY)); }

  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "cannot make a network namespace";
    may_number_stamps = !GetParam().stamps_are_copies;
    far_ = this_namespace();
    relay_ = UdpSocket::open({.bind = {.port = 9}, .billed = true}).value();
    flooder_ = UdpSocket::open({.billed = true, .offload = false}).value();
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    if (std::system(
            fmt::format(
                "ip link add modem type veth peer name cell address 2:0:0:0:0:1 netns /proc/self/fd/{}",
                far_.get())
                .c_str()) != 0)
      GTEST_SKIP() << "cannot make an interface";
    far("ip link set cell up && for a in 10.0.0.1/24 10.9.0.1 10.9.0.2; do ip address add $a dev cell; done "
        "&&"
        "for a in fd00::1/64 fd09::1; do ip address add $a dev cell nodad; done");
    shell(
        "ip link set lo up && ip link set modem up && ip address add 10.0.0.2/24 dev modem &&"
        "ip address add fd00::2/64 dev modem nodad && ip route add default via 10.0.0.1 &&"
        "ip route add default via fd00::1");
    const auto bound = UdpSocket::open({.interface = "modem"}).value();
    ASSERT_TRUE(await([&] { return bound->is_up(); }));
    socket_ = UdpSocket::open({.billed = true, .counted = true}).value();
    send(100);
    ASSERT_THAT(settled(), ElementsAre(1));
  }
  void TearDown() override {
    setns(home_.get(), CLONE_NEWNET);
    may_number_stamps = true;
  }

  void far(const std::string& script) const {
    shell(fmt::format("nsenter --net=/proc/self/fd/{} sh -c '{}'", far_.get(), script));
  }

  static bool queue_behind(const std::string& bucket, const std::string& queue) {
    shell("tc qdisc add dev modem root handle 1: tbf limit 100k " + bucket);
    return std::system(("tc qdisc add dev modem parent 1: " + queue).c_str()) == 0;
  }

  void silence_the_gateway() const {
    far("ip address flush dev cell to 10.0.0.1; ip address flush dev cell to fd00::1");
    shell("ip neigh flush dev modem");
  }
  static void let_the_gateway_answer() {
    shell("for a in 10.0.0.1 fd00::1; do ip neigh replace $a lladdr 2:0:0:0:0:1 dev modem; done");
  }

  void push_one_out() {
    shell(
        "tc qdisc add dev modem root handle 1: htb default 1 &&"
        "tc class add dev modem classid 1:1 htb rate 800bit burst 1000 quantum 1500 &&"
        "tc qdisc add dev modem parent 1:1 pfifo_head_drop limit 1");
    for (int i = 0; i < 2; ++i) send(1200);
    const auto other = UdpSocket::open({.billed = true}).value();
    other->send({to_.ip, 10}, Bytes(100));
    other->flush();
  }

  // One datagram leaves by a link whose driver stamps nothing.
  void omit_a_stamp() {
    shell(
        "ip link add mute up type bridge && tc qdisc add dev modem root pfifo &&"
        "tc qdisc add dev modem clsact &&"
        "tc filter add dev modem egress u32 match u32 0 0 action mirred egress redirect dev mute");
    send(100);
    ASSERT_EQ(settled().size(), sent_);
    diverted_.insert(sent_);
    shell("tc qdisc del dev modem clsact && tc qdisc del dev modem root");
  }

  // In bursts, at up to 2 Mbps.
  void overload() {
    SeededEntropy entropy(GetParam().ipv6 ? 3 : 4);
    while (sent_ < 250) {
      send(1 + entropy.next() % 1200);
      if (entropy.next() % 4 == 0) std::this_thread::sleep_for(10ms);
    }
  }

  void send(size_t bytes) { send(bytes, to_); }
  void send(size_t bytes, const Address& to) {
    ++sent_;
    socket_->send_billed(to, Bytes(bytes, sent_), kNever, sent_);
    socket_->flush();
    refused_ += socket_->unsent().size();
    socket_->take_fates(fates_);
  }

  // Those that are said to have left, once each has a fate.
  std::multiset<uint64_t> settled() {
    EXPECT_TRUE(await([&] { return socket_->take_fates(fates_), fates_.size() + refused_ == sent_; }));
    std::multiset<uint64_t> left;
    for (const Fate& fate : fates_)
      if (fate.left) left.insert(fate.ticket);
    return left;
  }

  void expect_those_that_left_to_arrive() {
    const std::multiset<uint64_t> left = settled();
    std::multiset<uint64_t> arrived = diverted_;
    await([&] {
      for (const Arrival& arrival : relay_->receive().arrivals) arrived.insert(arrival.bytes[0]);
      return arrived.size() >= left.size();
    });
    EXPECT_EQ(left, arrived);
    EXPECT_LT(left.size(), sent_) << "none was dropped";
  }

  void push_one_out_of_a_flooded_socket(UdpOptions options) {
    options.bind.port = 7;
    options.buffer_bytes = 20'000;
    options.counted = true;
    socket_ = UdpSocket::open(options).value();
    const auto fill = [&] {
      for (int i = 0; i < 80; ++i)
        flooder_->send(*parse_address(GetParam().ipv6 ? "[fd00::2]:7" : "10.0.0.2:7"), Bytes(1));
      flooder_->flush();
    };
    fill();
    const std::jthread flood([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) fill();
    });
    push_one_out();
    expect_those_that_left_to_arrive();
  }

  Descriptor home_ = this_namespace();
  Descriptor far_;
  Address to_ = *parse_address(GetParam().ipv6 ? "[fd09::1]:9" : "10.9.0.1:9");
  std::unique_ptr<UdpSocket> relay_;
  std::unique_ptr<UdpSocket> flooder_;
  std::unique_ptr<UdpSocket> socket_;
  uint8_t sent_ = 0;
  size_t refused_ = 0;
  std::vector<Fate> fates_;
  std::multiset<uint64_t> diverted_;  // which left by another link
};

TEST_P(Outflows, LeaveOutWhatAQueueRefuses) {
  shell("tc qdisc add dev modem root tbf rate 1mbit burst 1000 limit 4000");
  SeededEntropy entropy(GetParam().ipv6 ? 1 : 2);
  for (int i = 0; i < 200; ++i) send(entropy.next() % 20 == 0 ? 70'000 : 1 + entropy.next() % 1200);
  expect_those_that_left_to_arrive();
}

// The first queue takes or refuses a run whole, and the second would drop a part of one.
TEST_P(Outflows, CountEachDatagramOfARelaysFrames) {
  socket_ = UdpSocket::open({.billed = true, .counted = true, .serves = true}).value();
  for (const std::string queue : {"pfifo", "tbf rate 1mbit burst 2000 limit 8000"}) {
    shell("tc qdisc replace dev modem root " + queue);
    for (int frame = 0; frame < 4; ++frame) {
      for (int packet = 0; packet < 14; ++packet, ++sent_)
        socket_->send_billed(to_, Bytes(1200, sent_ + 1), kNever, sent_ + 1);
      send(300);
    }
  }
  expect_those_that_left_to_arrive();
}

TEST_P(Outflows, LoseNothingToAQueueThatDropsItsOldest) {
  // The kernel sends a few of its own.
  ASSERT_TRUE(queue_behind("rate 300kbit burst 1500", "pfifo_head_drop limit 6"));
  overload();
  expect_those_that_left_to_arrive();
}

// The link is fast for long enough to be trusted with many datagrams at once, and then is not.
TEST_P(Outflows, LoseNothingToAQueueOfTheirOwnThoughTheDriverOmitsStamps) {
  omit_a_stamp();
  ASSERT_TRUE(queue_behind("rate 100kbit burst 22000", "pfifo_head_drop limit 4"));
  for (const int bytes : {10, 1200}) {
    std::this_thread::sleep_for(21ms);
    for (const int end = sent_ + (bytes == 10 ? 200 : 50); sent_ < end; ++sent_)
      socket_->send_billed(to_, Bytes(bytes, sent_ + 1), kNever, sent_ + 1);
    socket_->flush();
  }
  expect_those_that_left_to_arrive();
}

TEST_P(Outflows, LoseNothingToCodel) {
  if (!queue_behind("rate 300kbit burst 1500", "fq_codel")) GTEST_SKIP() << "this kernel has no fq_codel";
  overload();
  expect_those_that_left_to_arrive();
}

TEST_P(Outflows, LoseNothingToCodelBesideAnUpload) {
  if (!queue_behind("rate 300kbit burst 1500", "fq_codel")) GTEST_SKIP() << "this kernel has no fq_codel";
  const auto other = UdpSocket::open({.billed = true, .offload = false}).value();
  const std::jthread upload([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(5ms)) {
      other->send({to_.ip, 10}, Bytes(1200));
      other->flush();
    }
  });
  overload();
  expect_those_that_left_to_arrive();
}

TEST_P(Outflows, SendWhatTheyKeptBackWholeAndInOrder) {
  ASSERT_TRUE(queue_behind("rate 10mbit burst 1500", "pfifo_head_drop limit 6"));
  std::vector<Bytes> expected{Bytes(100, 1)}, arrived;
  while (sent_ < 16) {
    ++sent_;
    socket_->send_billed(to_, expected.emplace_back(sent_ % 3 * 500 + 1, sent_), kNever, sent_);
  }
  socket_->flush();
  EXPECT_EQ(settled().size(), sent_);
  await([&] {
    for (const Arrival& each : relay_->receive().arrivals)
      arrived.emplace_back(each.bytes.begin(), each.bytes.end());
    return arrived.size() >= sent_;
  });
  EXPECT_EQ(arrived, expected);
}

TEST_P(Outflows, LeaveOutWhatIsQueuedOrSentWhenTheCarrierGoes) {
  shell("tc qdisc add dev modem root tbf rate 8bit burst 1000 limit 100k");
  for (int i = 0; i < 10; ++i) send(400);
  far("ip link set cell down");
  ASSERT_TRUE(await([] { return !has_carrier("modem"); }));
  for (int i = 0; i < 10; ++i) send(400);
  shell("ip neigh flush dev modem");
  expect_those_that_left_to_arrive();
}

TEST_P(Outflows, LeaveOutWhatALinkWithoutNeighboursDropsForWantOfACarrier) {
  shell("tc qdisc add dev modem root pfifo && ip link set modem arp off");
  far("ip link set cell down");
  ASSERT_TRUE(await([] { return !has_carrier("modem"); }));
  send(400);
  expect_those_that_left_to_arrive();
  EXPECT_FALSE(Modem::open({}, {to_}).value()->is_up());
}

// The kernel acts on such news once a second, and the fixture has just given it some.
TEST_P(Outflows, LeaveOutWhatADriverTakesBeforeTheKernelActsOnALostCarrier) {
  shell("tc qdisc add dev modem root pfifo");
  send(400);
  far("ip link set cell down");
  send(400);
  expect_those_that_left_to_arrive();
}

TEST_P(Outflows, LeaveOutWhatAnotherProgramPushesOutOfAQueue) {
  push_one_out();
  expect_those_that_left_to_arrive();
}

// The setting is each namespace's own since the kernel that first took numbers.
TEST_P(Outflows, LeaveOutWhatIsPushedOutThoughStampsMayHaveNoData) {
  if (!number_stamps(open_socket(AF_INET))) GTEST_SKIP() << "this socket's stamps are copies";
  if (!(std::ofstream("/proc/sys/net/core/tstamp_allow_data") << "0" << std::flush))
    GTEST_SKIP() << "this kernel cannot forbid data in a namespace's stamps";
  std::jthread([&] {
    __user_cap_header_struct own{_LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, 2> none{};
    ASSERT_EQ(syscall(SYS_capset, &own, none.data()), 0);
    socket_ = UdpSocket::open({.billed = true, .counted = true}).value();
  }).join();
  push_one_out();
  expect_those_that_left_to_arrive();
}

constexpr const char* kMakeItAPort =
    "ip link add both up address 2:0:0:0:0:2 type bridge mcast_snooping 0 && ip address flush dev modem && "
    "ip link set modem "
    "master both &&"
    "for a in 10.0.0.2/24 fd00::2/64; do ip address add $a dev both nodad; done &&"
    "for a in 10.0.0.1 fd00::1; do ip neigh add $a lladdr 2:0:0:0:0:1 dev both; ip route replace default "
    "via $a dev both; done";

TEST_P(Outflows, LeaveOutWhatAPortsQueueRefusesThoughItsBridgeSaysNothing) {
  shell(kMakeItAPort);
  ASSERT_TRUE(queue_behind("rate 100kbit burst 1500", "pfifo limit 2"));
  for (int i = 0; i < 100; ++i) send(1200);
  expect_those_that_left_to_arrive();
}

TEST_P(Outflows, LeaveOutWhatIsPushedOutOfTheQueueOfAPort) {
  shell(kMakeItAPort);
  push_one_out();
  expect_those_that_left_to_arrive();
}

// The bridge keeps its carrier by another port, which it floods.
class BridgedOutflows : public Outflows {
 protected:
  void SetUp() override {
    Outflows::SetUp();
    if (IsSkipped()) return;
    shell(kMakeItAPort);
    shell("ip link add cabin up master both type veth peer name seat && ip link set seat up");
    await_forwarding("cabin");
    hear_the_gateway_on("modem");
    send(100);
    ASSERT_THAT(settled(), ElementsAre(1, 2));
  }

  static void await_forwarding(const std::string& port) {
    ASSERT_TRUE(await([&] {
      return std::system(("bridge link show dev " + port + " | grep -q forwarding").c_str()) == 0;
    }));
  }
  static void hear_the_gateway_on(const std::string& port) {
    await_forwarding(port);
    shell("bridge fdb replace 2:0:0:0:0:1 master dynamic dev " + port);
  }
  bool next_leaves() {
    send(100);
    return settled().contains(sent_);
  }
  void restart() { socket_ = UdpSocket::open({.billed = true, .counted = true}).value(); }
  void answer() {
    relay_->send(
        {parse_address(GetParam().ipv6 ? "[fd00::2]:1" : "10.0.0.2:1")->ip, socket_->local_address().port},
        Bytes(9));
    relay_->flush();
    ASSERT_TRUE(await(
        [&, answers = size_t{0}]() mutable { return (answers += socket_->receive().arrivals.size()) > 0; }));
  }
};

TEST_P(BridgedOutflows, LeaveOutWhatIsFloodedWhileTheModemIsReset) {
  shell("tc qdisc add dev cabin root pfifo && ip link del modem");
  EXPECT_FALSE(next_leaves());
  shell("ip link add modem up type veth peer name cell && ip link set cell up");
  EXPECT_FALSE(next_leaves()) << "it is not a port yet";
  shell("ip link set modem master both");
  await_forwarding("modem");
  EXPECT_TRUE(next_leaves()) << "though the gateway has not been heard since";
}

TEST_P(BridgedOutflows, LeaveOutWhatIsFloodedWhileTheModemHasNoCarrier) {
  socket_ = UdpSocket::open({.billed = true, .counted = true}).value();  // which has had no news
  far("ip link set cell down");
  EXPECT_FALSE(next_leaves());
  far("ip link set cell up");
  hear_the_gateway_on("modem");
  EXPECT_TRUE(next_leaves());
}

TEST_P(BridgedOutflows, CountWhatIsFloodedToAGatewayThatHasOnlyBeenSilent) {
  shell("bridge fdb del 2:0:0:0:0:1 master dev modem");
  EXPECT_TRUE(next_leaves());
  shell("ip link del cabin");
  EXPECT_TRUE(next_leaves());
}

TEST_P(BridgedOutflows, KnownBugASocketThatOpensDuringAResetCountsWhatIsFlooded) {
  shell("ip link del modem");
  restart();
  send(100);
  shell("ip link add modem up master both type veth peer name cell && ip link set cell up");
  await_forwarding("modem");
  send(100);
  hear_the_gateway_on("modem");
  const auto left = settled();
  EXPECT_THAT(left, testing::IsSupersetOf({1, 2, 4}));
  known_bug([&] { EXPECT_THAT(left, ElementsAre(1, 2, 4)); });
}

TEST_P(BridgedOutflows, CountWhatANewSocketFloodsToASilentGatewayThatIsHeardLater) {
  shell("bridge link set dev modem learning off && bridge fdb del 2:0:0:0:0:1 master dev modem");
  restart();
  send(100);
  shell("bridge link set dev modem learning on");
  hear_the_gateway_on("modem");
  EXPECT_THAT(settled(), ElementsAre(1, 2, 3));
}

TEST_P(BridgedOutflows, CountWhatANewSocketSendsThoughItHearsNothing) {
  shell("bridge link set dev modem learning off && bridge fdb del 2:0:0:0:0:1 master dev modem");
  restart();
  EXPECT_TRUE(next_leaves());
}

TEST_P(BridgedOutflows, CountWhatLeftByTheOnlyPortBeforeItLostItsCarrier) {
  shell("ip link del cabin && bridge link set dev modem learning off");
  shell("bridge fdb del 2:0:0:0:0:1 master dev modem");
  restart();
  send(100);
  shell("ip link set modem down && ip link set modem up");
  hear_the_gateway_on("modem");
  EXPECT_THAT(settled(), ElementsAre(1, 2, 3));
}

TEST_P(BridgedOutflows, KnownBugABridgeThatNeverLearnsItsGatewayCountsWhatIsFlooded) {
  shell("bridge link set dev modem learning off && bridge fdb del 2:0:0:0:0:1 master dev modem");
  far("for a in 10.0.0.2 fd00::2; do ip neigh replace $a lladdr 2:0:0:0:0:2 dev cell; done");
  restart();
  send(100);
  answer();
  EXPECT_TRUE(next_leaves());
  shell("ip link set modem nomaster");
  send(100);
  shell("ip link set modem master both && bridge link set dev modem learning off");
  await_forwarding("modem");
  answer();
  const auto left = settled();
  known_bug([&] { EXPECT_THAT(left, ElementsAre(1, 2, 3, 4)); });
}

TEST_P(BridgedOutflows, LeaveOutWhatIsFloodedBelowAMacvlan) {
  shell(
      "ip address flush dev both && ip link add upper link both up type macvlan &&"
      "for a in 10.0.0.2/24 fd00::2/64; do ip address add $a dev upper nodad; done &&"
      "for a in 10.0.0.1 fd00::1; do ip neigh add $a lladdr 2:0:0:0:0:1 dev upper &&"
      "ip route replace default via $a dev upper; done");
  EXPECT_TRUE(next_leaves());
  restart();
  EXPECT_TRUE(next_leaves());
  shell("ip link del modem");
  EXPECT_FALSE(next_leaves());
}

TEST_P(BridgedOutflows, FollowAGatewayToAnotherPort) {
  shell("ip link del modem");
  hear_the_gateway_on("cabin");
  EXPECT_TRUE(next_leaves());
}

INSTANTIATE_TEST_SUITE_P(Family, BridgedOutflows, testing::ValuesIn(kVariants));

TEST_P(Outflows, LeaveOutWhatAQueueHeldWhenItWasReplaced) {
  shell("tc qdisc add dev modem root tbf rate 8bit burst 1000 limit 100k");
  for (int i = 0; i < 10; ++i) send(400);
  const std::jthread meanwhile([] { shell("tc qdisc replace dev modem root pfifo"); });
  expect_those_that_left_to_arrive();
}

TEST_P(Outflows, LeaveOutWhatAReplacedQueueNeverSentThoughTheDriverOmitsStamps) {
  shell(
      "for a in 10.0.0.1 fd00::1; do ip neigh replace $a lladdr 2:0:0:0:0:1 dev modem; done &&"
      "ip address flush dev modem scope link");
  omit_a_stamp();
  // The kernel's own multicast would share the queue.
  shell(
      "tc qdisc add dev modem clsact && tc filter add dev modem egress protocol ipv6 u32 match ip6 dst "
      "ff00::/8 "
      "action mirred egress redirect dev mute && tc qdisc add dev modem root tbf rate 8bit burst 1000 limit "
      "100k");
  for (int i = 0; i < 10; ++i) send(400);
  const std::jthread meanwhile([] { shell("tc qdisc replace dev modem root pfifo"); });
  expect_those_that_left_to_arrive();
}

TEST_P(Outflows, LeaveOutWhatIsPushedOutWhileArrivalsOverflowTheSocket) {
  push_one_out_of_a_flooded_socket({.billed = true});
}

TEST_P(Outflows, LeaveOutWhatIsPushedOutWhileArrivalsOverflowARadiosSocket) {
  push_one_out_of_a_flooded_socket({.interface = "modem"});
}

TEST_P(Outflows, AreAnsweredAtTheirSocketsOwnAddressAndPort) {
  shell(
      "tc qdisc add dev modem root pfifo && for a in 10.0.0.3/24 fd00::3/64; do ip address add $a dev modem "
      "nodad; done");
  for (const char* bind : {GetParam().ipv6 ? "[fd00::2]:7" : "10.0.0.3:7", "[::]:8"}) {
    relay_->receive();
    socket_ = UdpSocket::open({.bind = *parse_address(bind), .billed = true, .counted = true}).value();
    send(100);
    EXPECT_FALSE(UdpSocket::open({.bind = *parse_address(bind)}));
    EXPECT_TRUE(await([&, answers = size_t{0}]() mutable {
      for (const Arrival& each : relay_->receive().arrivals) relay_->send(each.from, each.bytes);
      relay_->flush();
      return (answers += socket_->receive().arrivals.size()) > 0;
    }));
  }
}

TEST_P(Outflows, OfARadioReachItsGroupThroughAQueueAndDoNotComeBack) {
  shell("tc qdisc add dev modem root pfifo");
  const Address group = *parse_address(GetParam().ipv6 ? "[ff02::77]:7" : "239.0.0.77:7");
  const Descriptor near = this_namespace();
  ASSERT_EQ(setns(far_.get(), CLONE_NEWNET), 0);
  relay_ = UdpSocket::open({.bind = {.port = 7}, .interface = "cell", .group = group}).value();
  ASSERT_EQ(setns(near.get(), CLONE_NEWNET), 0);
  socket_ =
      UdpSocket::open({.bind = {.port = 7}, .interface = "modem", .group = group, .counted = true}).value();
  send(2000, group);
  EXPECT_EQ(settled().size(), sent_);
  std::vector<std::pair<uint16_t, size_t>> heard;
  await([&] {
    for (const Arrival& each : relay_->receive().arrivals)
      heard.emplace_back(each.from.port, each.bytes.size());
    return !heard.empty();
  });
  EXPECT_THAT(heard, ElementsAre(testing::Pair(7, 2000)));
  EXPECT_THAT(socket_->receive().arrivals, IsEmpty());
}

TEST_P(Outflows, OfAGivenSocketLeaveByThatSocket) {
  shell("tc qdisc add dev modem root pfifo");
  Descriptor given = open_socket(AF_INET6);
  const Descriptor makers(dup(given.get()));
  socket_ = UdpSocket::adopt(std::move(given), {.counted = true}).value();
  send(100);
  EXPECT_EQ(settled().size(), sent_);
  shutdown(makers.get(), SHUT_WR);
  send(100);
  EXPECT_EQ(refused_, 1);
}

TEST_P(Outflows, CountWhatWaitedForAGatewayOnlyIfThatAnswers) {
  silence_the_gateway();
  for (int i = 0; i < 5; ++i) send(400);
  shell("ip neigh flush dev modem");
  for (int i = 0; i < 200; ++i) send(1200);  // which is more than the kernel would keep
  let_the_gateway_answer();
  expect_those_that_left_to_arrive();
  EXPECT_GT(settled().size(), 10);
}

TEST_P(Outflows, OfManySocketsShareWhatTheKernelKeepsForAGateway) {
  silence_the_gateway();
  std::vector<std::unique_ptr<UdpSocket>> workers;
  while (workers.size() < 5) {
    for (int i = 0; i < 40; ++i) send(1200);
    workers.push_back(std::exchange(socket_, socket_->open_beside(1 << 20, false).value()));
  }
  let_the_gateway_answer();
  await([&] {
    for (const auto& each : workers) each->take_fates(fates_);
    return fates_.size() + refused_ == sent_;
  });
  expect_those_that_left_to_arrive();
}

TEST_P(Outflows, LeaveOutWhatAnotherProgramPushesOutOfTheWaitForAGateway) {
  silence_the_gateway();
  for (int i = 0; i < 5; ++i) send(1200);
  const auto other = UdpSocket::open({.billed = true, .offload = false}).value();
  for (int i = 0; i < 200; ++i) other->send({to_.ip, 10}, Bytes(1200));
  other->flush();
  for (int i = 0; i < 5; ++i) send(1200);
  let_the_gateway_answer();
  expect_those_that_left_to_arrive();
}

// Datagrams for port 10 stand in a class of their own.
constexpr const char* kHoldPortTen =
    "tc qdisc add dev modem root handle 1: htb &&"
    "tc class add dev modem classid 1:1 htb rate 8bit burst 1 cburst 1 quantum 1500 &&"
    "tc filter add dev modem parent 1: protocol ip u32 match ip dport 10 0xffff flowid 1:1 &&"
    "tc filter add dev modem parent 1: protocol ipv6 u32 match ip6 dport 10 0xffff flowid 1:1";

TEST_P(Outflows, CountWhatOvertookAnotherBeforeTheCarrierWent) {
  shell(kHoldPortTen);
  send(1200, {to_.ip, 10});
  diverted_.insert(sent_);
  send(1200, {to_.ip, 10});
  for (int i = 0; i < 5; ++i) send(400);
  far("ip link set cell down");
  expect_those_that_left_to_arrive();
  EXPECT_EQ(settled().size(), sent_ - 1);
}

// Port 10's class holds a datagram for 6 s, port 9 has none, and port 11's drops another program's.
TEST_P(Outflows, KnownBugWhatWaitsLongWhileOthersPassIsTakenForAnotherProgramsDrop) {
  shell(
      "tc qdisc add dev modem root handle 1: htb && for port in 10 11; do "
      "tc class add dev modem classid 1:$port htb rate 1600bit burst 1 cburst 1 quantum 1500 &&"
      "tc qdisc add dev modem parent 1:$port pfifo limit 1 &&"
      "tc filter add dev modem parent 1: protocol ip u32 match ip dport $port 0xffff flowid 1:$port &&"
      "tc filter add dev modem parent 1: protocol ipv6 u32 match ip6 dport $port 0xffff flowid 1:$port; "
      "done");
  for (int i = 0; i < 2; ++i) send(1200, {to_.ip, 10});
  const auto other = UdpSocket::open({.billed = true, .offload = false}).value();
  for (int i = 0; i < 4; ++i) {
    other->send({to_.ip, 11}, Bytes(1200));
    other->flush();
    socket_->send(to_, Bytes(1200));
    socket_->flush();
  }
  const auto left = settled();
  EXPECT_THAT(left, testing::IsSupersetOf({1, 2}));
  known_bug([&] { EXPECT_THAT(left, ElementsAre(1, 2, 3)); });
}

TEST_P(Outflows, TellTwoViewersCopiesOfARepairApart) {
  shell(kHoldPortTen);
  send(1200, {to_.ip, 10});
  for (const uint16_t port : {10, 9}) {
    Bytes copy(1200, 77);
    copy.back() = ++sent_;
    socket_->send_billed({to_.ip, port}, copy, kNever, sent_);
  }
  socket_->flush();
  shell("tc qdisc replace dev modem root pfifo");
  EXPECT_THAT(settled(), ElementsAre(1, 2, 4));
}

// In newer kernels, a core that finds the queue busy leaves its datagram to another, and is told of no
// refusal.
TEST_P(Outflows, OfManyThreadsLeaveOutWhatAFullQueueDrops) {
  relay_->receive();
  ASSERT_TRUE(queue_behind("rate 2mbit burst 1500", "pfifo limit 10"));
  std::atomic<size_t> left = 0;
  std::vector<std::jthread> workers;
  for (uint32_t worker = 0; worker < 4; ++worker) {
    workers.emplace_back([&, worker, socket = socket_->open_beside(1 << 20, false).value()] {
      Tickets<car::Charge> tickets(*socket);
      const auto count = [&](const car::Charge&, bool has_left) { left += has_left ? 1 : 0; };
      for (uint32_t number = 0; number < 3000; ++number) {
        Bytes datagram(400, 1);
        ByteWriter(datagram).put(number * 4 + worker);
        tickets.send(to_, datagram, kNever, car::Charge{});
        tickets.flush(count);
      }
      EXPECT_TRUE(await([&] { return tickets.follow(count), !tickets.any_open(); }));
    });
  }
  workers.clear();
  size_t arrived = 0;
  await([&] {
    for (size_t more = 1; more > 0; arrived += more) more = relay_->receive().arrivals.size();
    return arrived >= left;
  });
  EXPECT_EQ(left, arrived);
}

TEST_P(Outflows, OfAModemWithAFixedPortReachRelaysOfEitherFamily) {
  EXPECT_TRUE(Modem::open({.bind = {.port = 7402}}, {to_}).value()->is_up());
}

TEST_P(Outflows, OfAModemNeedNoSpareDescriptor) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizers need descriptors of their own";
#endif
  const auto modem = Modem::open({.interface = "modem"}, {to_}).value();
  std::this_thread::sleep_for(30ms);  // so that it looks again
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  modem->look_at_network();
  const bool up = modem->is_up();
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_TRUE(up);
}

TEST_P(Outflows, OfWorkersNeverTakeThePortBeforeTheFirstSocketHasFollowedItsInterface) {
  const auto first = UdpSocket::open({.bind = {.port = 7}, .interface = "modem", .billed = true}).value();
  shell("ip link del modem && ip link add modem up type veth peer name end && ip link set end up");
  const auto workers = first->open_beside(1 << 16, false);
  EXPECT_TRUE(await([&] { return first->is_up(); }));
}

TEST_P(Outflows, AreNotHeldUpByADeadNeighbour) {
  send(100, *parse_address(GetParam().ipv6 ? "[fd00::7]:9" : "10.0.0.7:9"));
  send(100);
  ASSERT_EQ(fates_.size(), 2);
  EXPECT_TRUE(fates_[1].ticket == 3 && fates_[1].left);
}

TEST_P(Outflows, LoseNothingToAnotherPeersIcmpErrors) {
  for (int i = 0; i < 5; ++i) {
    send(100, {to_.ip, 10});
    send(100);
  }
  send(100, {to_.ip, 10});
  EXPECT_EQ(settled().size(), sent_);
  EXPECT_THAT(socket_->receive().arrivals, IsEmpty());
  pollfd readable{socket_->descriptor(), POLLIN, 0};
  EXPECT_EQ(poll(&readable, 1, 0), 0) << "its reader would never sleep";
}

INSTANTIATE_TEST_SUITE_P(Families, Outflows, testing::ValuesIn(kVariants));

using Ipv4Outflows = Outflows;

TEST_P(Ipv4Outflows, ANarrowPathToOneRelaySaysNothingOfAnother) {
  const Address wide = *parse_address("10.9.0.2:9");
  shell("ip route add 10.9.0.1 via 10.0.0.1 mtu 700");
  far("ip route add 10.0.0.2 dev cell src 10.9.0.1 mtu 580");
  const auto modem = Modem::open({.bind = {.port = 9}, .interface = "modem"}, {to_, wide}).value();
  for (const Address& relay : {to_, wide}) modem->send(relay, Bytes(100), kNever);
  relay_->send(*parse_address("10.0.0.2:9"), Bytes(1200));
  relay_->flush();
  size_t arrivals = 0;
  ASSERT_TRUE(await([&] { return (arrivals += modem->receive().arrivals.size()) > 0; }));
  EXPECT_EQ(modem->bearers().mtu_to(to_), (PathMtu{700, 580}));
  EXPECT_EQ(modem->bearers().mtu_to(wide), PathMtu{});
}

TEST_P(Ipv4Outflows, CountTheFragmentsThatAQueueTookBeforeItRefusedOne) {
  shell("ip link set modem mtu 576");
  Tickets<car::Charge> tickets(*socket_);
  for (const auto& [burst, fragments] : {std::pair(700, 2), std::pair(1300, 3)}) {
    for (const size_t header_bytes : {28, 48}) {
      shell(fmt::format("tc qdisc add dev modem root tbf rate 50kbit burst {} limit 600", burst));
      uint64_t billed = 0;
      const auto bill = [&](const car::Charge& charge, bool left) { billed += left ? charge.bytes : 0; };
      tickets.send(to_, Bytes(2000), kNever, car::Charge{.bytes = Tariff{header_bytes, 576}.billed(2000)});
      tickets.flush(bill);
      ASSERT_TRUE(await([&] { return tickets.follow(bill), !tickets.any_open(); }));
      EXPECT_EQ(billed, fragments * (552 + header_bytes - 8));
      const std::string carried =
          fmt::format("tc -s qdisc show dev modem | grep -q 'Sent {} '", fragments * (552 + 20 + 14));
      ASSERT_TRUE(await([&] { return std::system(carried.c_str()) == 0; }));
      shell("tc qdisc del dev modem root");
    }
  }
}

constexpr const char* kRouteByMark =
    "ip route del default && ip route add default via 10.0.0.1 table 7 && ip rule add fwmark 7 table 7";

TEST_P(Ipv4Outflows, LeaveOutWhatWaitsInVainForTheGatewayOfAMarkedRoute) {
  shell(kRouteByMark);
  shell(
      "nft 'add table ip marks; add chain ip marks out { type route hook output priority -150; };"
      "add rule ip marks out meta mark set 7' && ip ntable change name arp_cache dev modem retrans 100");
  socket_ = UdpSocket::open({.interface = "modem", .billed = true, .counted = true}).value();
  send(100);
  ASSERT_THAT(settled(), ElementsAre(1, 2));
  silence_the_gateway();
  send(100);
  expect_those_that_left_to_arrive();
}

// The kernel then asks for the relay's own hardware address.
TEST_P(Ipv4Outflows, LeaveOutWhatLacksTheMarkOfTheOnlyRoute) {
  shell(kRouteByMark);
  shell("ip ntable change name arp_cache dev modem retrans 100");
  socket_ = UdpSocket::open({.interface = "modem", .billed = true, .counted = true}).value();
  send(100, *parse_address("10.9.0.3:9"));
  expect_those_that_left_to_arrive();
}

// The upload's first datagram makes ours wait, and its second is refused meanwhile.
TEST_P(Ipv4Outflows, CountWhatADriverWithoutStampsSendsWhileItsQueueRefusesAnUpload) {
  shell(
      "ip link add mute up arp off type bridge mcast_snooping 0 && ip route add 10.9.0.1 dev mute &&"
      "tc qdisc add dev mute root tbf rate 8kbit burst 1000 limit 4000");
  socket_ = UdpSocket::open({.billed = true, .counted = true}).value();
  const auto upload = UdpSocket::open({.billed = true}).value();
  upload->send(to_, Bytes(900));
  upload->flush();
  send(400);
  upload->send(to_, Bytes(1200));
  upload->flush();
  EXPECT_THAT(settled(), ElementsAre(1, 2));
}

TEST_P(Ipv4Outflows, KnownBugWhatIsPushedOutOfAQueueIsBilledIfTheDriverOmitsStamps) {
  omit_a_stamp();
  push_one_out();
  const size_t billed = settled().size();
  known_bug([&] { EXPECT_EQ(billed, sent_ - 1); });
}

INSTANTIATE_TEST_SUITE_P(Family, Ipv4Outflows, testing::Values(kVariants[0], kVariants[1]));

}  // namespace
}  // namespace sidelink::node
