// Sockets that are not billed stay on their link, whatever routes and firewalls say.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <net/if.h>
#include <sched.h>

#include "node/camera/rtp_camera.h"
#include "node/car/links/given_radio.h"
#include "node/io/cellular_fence.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"

namespace sidelink::node {
namespace {

bool shell(const std::string& script) { return std::system(script.c_str()) == 0; }

// The car has a modem, a radio and a camera's link with a router. Its firewall steers all UDP to the modem.
class HeldSockets : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0 || !shell("ip link add modem up type veth peer name far-modem"))
      GTEST_SKIP() << "cannot make an interface";
    ASSERT_TRUE(shell(R"(set -e
      for link in radio camera; do ip link add $link up type veth peer name far-$link; done
      number=0
      for link in modem radio camera; do
        number=$((number + 1))
        ip link set far-$link up; ip link set $link arp off; ip address add 10.$number.0.2/24 brd + dev $link
      done
      ip route add default via 10.3.0.1; ip route add default via 10.1.0.1 table 7; ip rule add fwmark 1 table 7
      nft 'table ip car { chain steer { type route hook output priority 0; meta l4proto udp meta mark set 1; }; }'
      nft 'add chain ip car exit { type filter hook postrouting priority 0; }'
      for link in modem radio camera; do nft add rule ip car exit udp dport 9000 oifname $link counter; done)"));
    for (int tries = 0; tries < 1000 && !(has_carrier("radio") && has_carrier("camera")); ++tries)
      loop_.run(system_now() + 10ms);
  }
  void TearDown() override { setns(home_.get(), CLONE_NEWNET); }

  static std::vector<std::string> links_used() {
    std::vector<std::string> used{"modem", "radio", "camera"};
    std::erase_if(used, [](const std::string& link) {
      return shell(fmt::format("nft list ruleset | grep -q '{}. counter packets 0'", link));
    });
    return used;
  }

  void send_by_a_makers_radio(const std::string& named, const char* to = "10.2.0.255:9000") {
    std::array<Descriptor, 3> sockets;
    SocketAddress all{};
    const socklen_t size = to_socket_address(*parse_address(to), AF_INET, all);
    for (Descriptor& socket : sockets) {
      set_option(socket = open_socket(AF_INET), SOL_SOCKET, SO_BROADCAST, 1);
      set_option(socket, IPPROTO_IP, IP_MULTICAST_IF,
                 ip_mreqn{.imr_ifindex = static_cast<int>(if_nametoindex("radio"))});
      ASSERT_EQ(connect(socket.get(), &all.any, size), 0);
    }
    const auto radio =
        GivenRadio::open(loop_, {sockets[0].get(), sockets[1].get(), sockets[2].get(), 1452}, 4, named)
            .value();
    radio->send({}, Bytes(10), kNever);
    radio->flush();
  }

  Descriptor home_{::open("/proc/thread-self/ns/net", O_RDONLY)};
  EventLoop loop_;
  CellularFence fence_{"modem", {{std::nullopt, "camera", "[video] interface"}}};
};

TEST_F(HeldSockets, ACamerasReportsLeaveByItsLink) {
  for (const Address& own : {Address{.port = 5004}, *parse_address("10.3.0.2:5004")})
    RtcpPort::open(own).value().send(*parse_address("10.3.0.7:9000"), Bytes(10));
  EXPECT_THAT(links_used(), testing::ElementsAre("camera"));
}

TEST_F(HeldSockets, AMakersSocketsUseTheRadioWhetherOrNotItIsNamed) {
  ASSERT_TRUE(shell("nft flush chain ip car steer"));  // which would lead a broadcast back to its own link
  for (const char* named : {"", "radio"}) send_by_a_makers_radio(named);
  EXPECT_THAT(links_used(), testing::ElementsAre("radio"));
}

TEST_F(HeldSockets, AMakersSocketsForAnIpv4GroupUseTheNamedRadio) {
  send_by_a_makers_radio("radio", "239.7.7.7:9000");
  EXPECT_THAT(links_used(), testing::ElementsAre("radio"));
}

}  // namespace
}  // namespace sidelink::node
