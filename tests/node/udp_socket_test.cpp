#include "node/io/udp_socket.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "base/file.h"
#include "base/random.h"
#include "node/io/clock.h"

namespace sidelink::node {
namespace {

using testing::HasSubstr;

std::unique_ptr<UdpSocket> open_on(const Address& address, bool offload = true, int buffer = 4 << 20) {
  return UdpSocket::open({.bind = address, .buffer_bytes = buffer, .offload = offload}).value_or(nullptr);
}

std::vector<Bytes> take(UdpSocket& socket, size_t count) {
  std::vector<Bytes> taken;
  pollfd readable{socket.descriptor(), POLLIN, 0};
  while (taken.size() < count && poll(&readable, 1, 10'000) == 1)
    for (const Arrival& arrival : socket.receive().arrivals)
      taken.emplace_back(arrival.bytes.begin(), arrival.bytes.end());
  return taken;
}

// Runs of one size, changes of size and changes of address are where segmentation could cut wrongly.
void expect_any_mix_arrives_as_sent(const Address& local, bool offload_in) {
  const auto sender = open_on(local);
  const std::array receivers{open_on(local, offload_in), open_on(local, offload_in)};
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SeededEntropy entropy(seed);
    std::array<std::vector<Bytes>, 2> wanted;
    size_t size = 1232;
    size_t to = 0;
    for (int i = 0; i < 70; ++i) {
      if (entropy.next() % (seed + 1) == 0) size = 1 + entropy.next() % 1232;
      if (entropy.next() % (seed + 1) == 0) to = 1 - to;
      const bool expired = entropy.next() % (2 * seed + 5) == 0;
      Bytes bytes(size);
      entropy.fill(bytes);
      sender->send(receivers[to]->local_address(), bytes, expired ? system_now() - 1us : kNever);
      if (!expired) wanted[to].push_back(bytes);
    }
    sender->flush();
    for (size_t i = 0; i < 2; ++i)
      ASSERT_EQ(take(*receivers[i], wanted[i].size()), wanted[i]) << "seed " << seed;
  }
  EXPECT_EQ(sender->counters().datagrams_out + sender->counters().expired, 7000U);
  EXPECT_EQ(sender->counters().bytes_out,
            receivers[0]->counters().bytes_in + receivers[1]->counters().bytes_in);
}

// The traffic class of the next datagram, which the socket has been told to report.
int class_of_next(const UdpSocket& socket) {
  pollfd readable{socket.descriptor(), POLLIN, 0};
  alignas(cmsghdr) std::array<char, 256> control{};
  msghdr header{.msg_control = control.data(), .msg_controllen = control.size()};
  if (poll(&readable, 1, 10'000) != 1 || recvmsg(socket.descriptor(), &header, 0) < 0) return -1;
  for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
    if (item->cmsg_level == IPPROTO_IP || item->cmsg_level == IPPROTO_IPV6) return *CMSG_DATA(item);
  }
  return -1;
}

TEST(UdpSocket, MarksOnlyUrgentDatagramsAsVoice) {
  for (const Address& local : {loopback_address(0), parse_address("[::1]:1").value()}) {
    const auto receiver = open_on({.ip = local.ip}, false);
    if (receiver == nullptr) continue;  // a machine without IPv6
    const int on = 1;
    setsockopt(receiver->descriptor(), is_ipv4(local) ? IPPROTO_IP : IPPROTO_IPV6,
               is_ipv4(local) ? IP_RECVTOS : IPV6_RECVTCLASS, &on, sizeof on);
    for (const bool priority : {true, false}) {
      const auto sender = UdpSocket::open({.voice_priority = priority}).value();
      sender->send_urgent(receiver->local_address(), Bytes(50));
      sender->send(receiver->local_address(), Bytes(50));
      sender->flush();
      EXPECT_EQ(class_of_next(*receiver), priority ? 0xc0 : 0);
      EXPECT_EQ(class_of_next(*receiver), 0);
    }
  }
}

TEST(UdpSocket, CarriesAnyMixOverIpv4) { expect_any_mix_arrives_as_sent(loopback_address(0), true); }
TEST(UdpSocket, CarriesAnyMixToASocketWithoutOffload) {
  expect_any_mix_arrives_as_sent(loopback_address(0), false);
}

TEST(UdpSocket, CarriesAnyMixOverIpv6) {
  const Address local = *parse_address("[::1]:0");
  if (!open_on(local)) GTEST_SKIP() << "this machine has no IPv6 loopback";
  expect_any_mix_arrives_as_sent(local, true);
}

TEST(UdpSocket, NamesTheSourceAndNeverDatesAnArrivalBeforeItWasSent) {
  const auto sender = open_on(loopback_address(0));
  const auto receiver = open_on({});
  const Instant before = system_now();
  sender->send(loopback_address(receiver->local_address().port), Bytes{1});
  sender->flush();
  pollfd readable{receiver->descriptor(), POLLIN, 0};
  ASSERT_EQ(poll(&readable, 1, 10'000), 1);
  const Batch batch = receiver->receive();
  ASSERT_EQ(batch.arrivals.size(), 1U);
  EXPECT_TRUE(batch.drained);
  EXPECT_EQ(batch.arrivals[0].from, sender->local_address());
  EXPECT_GE(batch.arrivals[0].at, before);
  EXPECT_LE(batch.arrivals[0].at, system_now());
}

TEST(UdpSocket, CountsWhatTheKernelDrops) {
  const auto sender = open_on(loopback_address(0), false);
  const auto receiver = open_on(loopback_address(0), false, 8192);
  for (int i = 0; i < 300; ++i) sender->send(receiver->local_address(), Bytes(1000));
  sender->flush();
  while (!receiver->receive().arrivals.empty()) continue;
  sender->send(receiver->local_address(), Bytes(1));  // the count rides on the next datagram
  sender->flush();
  take(*receiver, 1);
  EXPECT_GT(receiver->counters().kernel_drops, 200U);
  EXPECT_EQ(receiver->counters().kernel_drops + receiver->counters().datagrams_in, 301U);
}

TEST(UdpSocket, SaysWhyItCannotOpen) {
  const auto first = open_on(loopback_address(0));
  EXPECT_THAT(UdpSocket::open({.bind = first->local_address()}).error().message, HasSubstr("in use"));
  EXPECT_THAT(UdpSocket::open({.interface = "nonesuch0"}).error().message, HasSubstr("nonesuch0"));
}

TEST(UdpSocket, CarriesAnyMixOverAPathTooNarrowForAWholeDatagram) {
  std::jthread([] {
    if (unshare(CLONE_NEWNET) != 0 || std::system("ip link set lo up mtu 1000") != 0)
      GTEST_SKIP() << "cannot make a network namespace";
    expect_any_mix_arrives_as_sent(loopback_address(0), true);
  }).join();
}

// Runs in a network namespace that holds nothing else.
void expect_group_joined_after_each_reset() {
  const auto ip = [](const char* words) { return std::system(fmt::format("ip {}", words).c_str()) == 0; };
  const auto make_radio = [&] {
    return ip("link add radio up type veth peer name air") && ip("link set air up");
  };
  if (!make_radio()) GTEST_SKIP() << "cannot make an interface";
  const auto socket =
      UdpSocket::open({.interface = "radio", .group = parse_address("239.1.2.3:5000").value()}).value();
  const auto becomes = [&](bool up) {
    for (int tries = 0; tries < 2000 && socket->is_up() != up; ++tries) std::this_thread::sleep_for(5ms);
    return socket->is_up() == up;
  };
  for (int resets = 1; resets <= 22; ++resets) {
    ASSERT_TRUE(ip("link del radio") && becomes(false) && make_radio() && becomes(true));
    ASSERT_THAT(read_file("/proc/thread-self/net/igmp").value(), HasSubstr("030201EF")) << resets;
  }
}

TEST(UdpSocket, RejoinsItsGroupHoweverOftenTheRadioIsReset) {
  std::jthread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "cannot make a network namespace";
    expect_group_joined_after_each_reset();
  }).join();
}

// From now on, the kernel tells this thread that it knows no option of UDP's.
bool hide_udp_options() {
  std::array<sock_filter, 6> steps{{BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsockopt, 0, 3),
                                    BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, args[1])),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SOL_UDP, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOPROTOOPT),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{steps.size(), steps.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

TEST(UdpSocket, GivesNoRunToAKernelThatCannotCutIt) {
  const auto receiver = open_on(loopback_address(0));
  std::jthread([&] {
    if (!hide_udp_options()) GTEST_SKIP() << "cannot filter system calls";
    const auto sender = open_on(loopback_address(0));
    for (int i = 0; i < 3; ++i) sender->send(receiver->local_address(), Bytes(100));
    sender->flush();
    pollfd readable{receiver->descriptor(), POLLIN, 0};
    ASSERT_EQ(poll(&readable, 1, 10'000), 1);
    EXPECT_EQ(recv(receiver->descriptor(), nullptr, 0, MSG_TRUNC), 100) << "loopback delivers a run whole";
  }).join();
}

}  // namespace
}  // namespace sidelink::node
