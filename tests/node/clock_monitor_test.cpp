// A wrong wall clock is never silent.
#include "node/service/clock_monitor.h"

#include <gmock/gmock.h>

#include "wire/fleet.h"

namespace sidelink::node {
namespace {

using testing::HasSubstr;

constexpr WallTime kToday = std::chrono::sys_days{std::chrono::year{2027} / 1 / 5};

TEST(ClockMonitor, NamesEachWayOfBeingWrong) {
  const wire::Credential own{.expiry = kToday + std::chrono::days{100}};
  const auto trouble = [&](WallTime wall, std::optional<std::chrono::seconds> error) {
    ClockMonitor watch;
    watch.look(wall, error, own, wire::Trust(), {});
    return watch.trouble();
  };
  EXPECT_EQ(trouble(kToday, 20s), "");
  EXPECT_THAT(trouble(kToday, -1h), HasSubstr("others agree on 2027-01-05 01:00:00"));
  EXPECT_THAT(trouble(WallTime{20s}, {}), HasSubstr("not set"));
  EXPECT_THAT(trouble(kToday + std::chrono::days{900}, {}), HasSubstr("credential expired on 2027-04-15"));
}

TEST(ClockMonitor, CountsGenuineCredentialsThatThisClockCallsExpired) {
  SeededEntropy entropy(1);
  const wire::Fleet fleet(entropy);
  const wire::Trust& trust = fleet.trust();
  wire::Credential peer = fleet.issue(wire::Role::kCar, 7, entropy, kToday).credential;
  const WallTime later = kToday + std::chrono::days{900};
  EXPECT_FALSE(trust.accepts(peer, later));
  ++peer.id;
  EXPECT_FALSE(trust.accepts(peer, later));

  ClockMonitor watch;
  watch.look(later, {}, {.expiry = later}, trust, {});
  Metrics metrics("");
  watch.add_metrics(metrics);
  EXPECT_THAT(metrics.text(), HasSubstr("\nexpired_credentials_total 1\n"));
}

}  // namespace
}  // namespace sidelink::node
