// All nine relays in reach have been out for long. One returns, and the carrier loses a datagram on the way.
#include "car/recovery.h"
#include "support/known_bug.h"

namespace sidelink::test {
namespace {

struct ReturningRelay : Recovery {
  // The longest wait for a round trip, if the first datagram of that kind is lost.
  double longest_wait_ms(double mbps, Kind lost) {
    Duration longest{};
    for (Duration outage = 5s; outage < 6500ms; outage += 250ms) {
      begin_amid_nine_relays(thin_plan(mbps, 0.9));
      trip->run(3s);
      trip->drops = is_cellular;
      trip->run(outage);
      trip->drops = [lost, done = false](const Datagram& datagram) mutable {
        return is_cellular(datagram) &&
               (!touches(datagram, SiteId{8}) || (datagram.kind() == lost && !std::exchange(done, true)));
      };
      longest = std::max(longest, time_to_round_trip(kNear));
    }
    return to_ms(longest);
  }
};

TEST_F(ReturningRelay, IsTriedAgainSoonIfItsFirstAnswerToAReceiverIsLost) {
  EXPECT_LE(longest_wait_ms(4, Kind::kAnswerUp), 2000);
}

// Until it has answered, it looks like the eight that are still out.
TEST_F(ReturningRelay, KnownBugItIsFoundLateIfItsAnswerToTheAttachIsLost) {
  const double longest = longest_wait_ms(1, Kind::kAttached);
  EXPECT_LE(longest, 3500);
  known_bug([&] { EXPECT_LE(longest, 2000); });
}

}  // namespace
}  // namespace sidelink::test
