// Under which site a car files its video.
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using VideoSites = TripTest;

TEST_F(VideoSites, AreNeverTheSecondRelaysThoughCarsReportThere) {
  trip.emplace();
  lose_a_packet_of_every(10);
  std::set<SiteId> with_bytes, with_video;
  for (int look = 0; look < 1500; ++look) {
    trip->run(10ms);
    for (const CarId car : {kSender, kNear}) {  // both are at site 0
      for (const LedgerEntry& entry : trip->car(car).held_entries())
        (entry.video == Video{} ? with_bytes : with_video).insert(entry.key.site);
    }
  }
  EXPECT_GT(with_bytes.size(), 1);
  EXPECT_THAT(with_video, ElementsAre(SiteId{0}));
}

}  // namespace
}  // namespace sidelink::test
