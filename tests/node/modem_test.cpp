#include "node/car/links/modem.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "node/io/clock.h"

namespace sidelink::node {
namespace {

// Runs in a network namespace that holds nothing else. A bridge without ports has a driver that stamps
// nothing.
void expect_no_backlog_without_stamps() {
  if (std::system(
          "ip link add name modem up type bridge mcast_snooping 0 && ip address add 10.0.0.2/24 dev modem &&"
          "ip neigh add 10.0.0.1 lladdr 2:0:0:0:0:1 dev modem &&"
          "tc qdisc add dev modem root tbf rate 16kbit burst 300 limit 1000000") != 0)
    GTEST_SKIP() << "cannot make an interface";
  const Address relay = *parse_address("10.0.0.1:9");
  const auto modem = Modem::open({.interface = "modem"}, {relay}).value();
  for (int tries = 0; tries < 2000 && !modem->is_up(); ++tries) std::this_thread::sleep_for(5ms);

  // It offers four times what the uplink carries, which is under 15 of them a second.
  constexpr int kOffered = 150;
  const Instant began = system_now();
  int taken = 0;
  std::vector<Fate> fates;
  for (uint64_t ticket = 1; ticket <= kOffered; ++ticket) {
    modem->send_billed(relay, Bytes(100), kNever, ticket);
    modem->flush();
    taken += modem->unsent().empty() ? 1 : 0;
    std::this_thread::sleep_for(17ms);
    modem->take_fates(fates);
  }
  EXPECT_LT(taken, 15 * to_seconds(system_now() - began) + 40);
  for (int tries = 0; tries < 4000 && std::ssize(fates) < taken; ++tries) {
    std::this_thread::sleep_for(5ms);
    modem->take_fates(fates);
  }
  EXPECT_GT(taken, 10);
  EXPECT_EQ(std::ranges::count(fates, true, &Fate::left), taken);
}

TEST(Modem, NoBacklogGrowsBehindASlowUplinkWhoseDriverStampsNothing) {
  std::jthread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "cannot make a network namespace";
    expect_no_backlog_without_stamps();
  }).join();
}

}  // namespace
}  // namespace sidelink::node
