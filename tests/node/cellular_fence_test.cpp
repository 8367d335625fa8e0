// Each network is built in a namespace of its own. Nothing is sent.
#include "node/io/cellular_fence.h"

#include <gmock/gmock.h>
#include <net/if.h>
#include <sched.h>

#include <thread>

#include "node/io/links.h"
#include "node/io/routes.h"

namespace sidelink::node {
namespace {

using testing::HasSubstr;

constexpr std::string_view kCar = R"(set -e
  echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
  cable() {
    ip link add name $1 up type veth peer name far-$1; ip link set dev far-$1 up
    [ -z "$2" ] || ip address add $2 dev $1
  }
  cable modem 10.1.0.2/24; ip route add default via 10.1.0.1 metric 100
)";

void in_car_with(const std::string& script, const std::function<void()>& check) {
  std::jthread([&] {
    SCOPED_TRACE(script);
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "cannot make a network namespace";
    ASSERT_EQ(std::system((std::string(kCar) + script).c_str()), 0);
    check();
  }).join();
}

// The name of the display's link, or why it has none.
std::string link_to(const std::string& display, const std::string& named = "",
                    const std::string& modem = "modem") {
  const Address to = *parse_address(display + ":5004");
  const CellularFence fence(modem, {{to, named, "its key"}, {std::nullopt, "camera", "another key"}});
  Result<unsigned> way = way_off_cellular(to);
  // The kernel takes up to a second to note a carrier.
  for (int tries = 0; tries < 1000 && !way && way.error().message.ends_with("no carrier"); ++tries) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    way = way_off_cellular(to);
  }
  std::array<char, IF_NAMESIZE> name{};
  if (way) if_indextoname(*way, name.data());
  return way ? name.data() : way.error().message;
}

const std::string kVpn = "ip link add vpn up type vxlan id 7 remote 10.1.0.1 dev modem dstport 4789;";
const std::string kBridge =
    "ip link add name lan up type bridge; ip address add 10.7.0.1/24 dev lan;"
    "cable port; ip link set dev port master lan;";

TEST(CellularFence, ALinkThatMayLeadElsewhereIsNotUsedUnnamed) {
  for (const std::string& script : std::vector<std::string>{
           "", "cable other 10.2.0.2/24; ip route add default via 10.2.0.1 metric 50",
           "cable other 10.2.0.2/24; ip route add 10.7.0.0/24 via 10.2.0.1",
           "cable other 10.7.0.1/24; ip route add default via 10.7.0.9 metric 200",
           "cable other 10.7.0.1/24; ip route add default dev other table 7",
           "cable other 10.7.0.1/24; ip route add 172.16.0.0/12 via 10.7.0.9",
           "cable other 10.7.0.1/24; ip -6 route add default via fe80::1 dev other",
           "cable other 10.7.0.1/24; ip route add default nexthop via 10.1.0.1 nexthop via 10.7.0.9",
           "cable wwan1 10.7.0.1/16", kVpn + "ip address add 10.7.0.1/24 dev vpn",
           kVpn + kBridge + "ip link set vpn master lan", kBridge + "ip link set modem master lan"})
    in_car_with(script, [] { EXPECT_THAT(link_to("10.7.0.3"), HasSubstr("name its link in its key")); });
}

TEST(CellularFence, AClosedLinkNeedsNoName) {
  in_car_with(kBridge +
                  "cable screen 10.8.0.1/24; ip address add fd08::1/64 dev screen;"
                  "ip route add 239.0.0.0/8 dev screen; ip route add 169.254.0.0/16 dev screen",
              [] {
                EXPECT_EQ(link_to("10.7.0.3"), "lan");
                for (const char* display : {"10.8.0.3", "[fd08::3]", "239.1.1.1"})
                  EXPECT_EQ(link_to(display), "screen");
              });
}

TEST(CellularFence, ANamedLinkIsTheOnlyOneUsedAndNeverBeyondWhatMayBeTheModem) {
  in_car_with("cable depot 10.1.0.77/25; cable lan 10.2.0.2/24; ip route add default via 10.2.0.1 metric 200",
              [] {
                EXPECT_EQ(link_to("10.1.0.3", "modem"), "modem");
                EXPECT_EQ(link_to("10.7.0.3", "lan"), "lan");
                EXPECT_THAT(link_to("10.1.0.3", "screen"), HasSubstr("is missing"));
                EXPECT_THAT(link_to("10.7.0.3", "modem"), HasSubstr("beyond the subnet"));
                EXPECT_THAT(link_to("10.7.0.3", "lan", ""), HasSubstr("[cellular] interface"));
              });
}

TEST(CellularFence, NorBeyondALinkThatIsBuiltOnTheModem) {
  for (const std::string made : {"ip link add name lan up type bridge; ip link set modem master lan;",
                                 "ip link add link modem name lan up type macvlan;"})
    in_car_with(made + "ip address add 10.2.0.2/24 dev lan; ip route add default via 10.2.0.1", [] {
      EXPECT_EQ(link_to("10.2.0.3", "lan"), "lan");
      EXPECT_THAT(link_to("10.7.0.3", "lan"), HasSubstr("is the modem"));
    });
}

TEST(Routes, FollowRulesByProtocolAndPort) {
  in_car_with(
      "ip route del default; ip route add default via 10.1.0.1 table 7;"
      "ip rule add ipproto udp dport 7400 table 7; ip rule add sport 7500 table 7",
      [] {
        Routes routes = Routes::open().value();
        EXPECT_TRUE(routes.way_to(*parse_address("198.51.100.1:7400")));
        EXPECT_TRUE(routes.way_to(*parse_address("198.51.100.1:9"), {.port = 7500}));
        EXPECT_FALSE(routes.way_to(*parse_address("198.51.100.1:9")));
        EXPECT_FALSE(routes.way_to(*parse_address("198.51.100.1:7400"), {}, 0, IPPROTO_TCP));
      });
}

TEST(Routes, AnAddressIsNotOursBecauseItCanBeBound) {
  in_car_with("echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind", [] {
    EXPECT_TRUE(is_local(*parse_address("10.1.0.2:9")));
    EXPECT_FALSE(is_local(*parse_address("10.1.0.3:9")));
  });
}

TEST(Links, ATranslatorIsTheModemsOnlyIfItCanBeNoOtherLinks) {
  const std::string ours = "ip address add 2001:db8::2/64 dev modem; cable clat 192.0.0.4/29;";
  const auto expect = [](const std::string& script, const std::string& words) {
    in_car_with(script, [&] {
      const auto translator = Links::read().value().translator_of(if_nametoindex("modem"));
      EXPECT_EQ(translator ? translator->value_or("none") : translator.error().message, words);
    });
  };
  expect("", "none");
  expect(ours + "cable radio fd54::1/64", "clat");
  expect("cable first 192.0.0.1/32;" + ours, R"(both "first" and "clat" translate IPv4)");
  expect(ours + "cable depot; ip -6 route add default via fe80::1 dev depot",
         R"("clat" may translate IPv4 for "depot")");
}

}  // namespace
}  // namespace sidelink::node
