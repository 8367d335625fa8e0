// Records of streams that say that they are too thin for a repair path.
#include "lab/check/thin_rule.h"

#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

// Its relay dies, and it never has a path.
Drive drive_at(double mbps, uint32_t header_bytes = 28) {
  Drive drive(20s);
  drive.run.groups[0].video_bytes_per_s = mbps * 1e6 / 8;
  drive.run.groups[0].overhead_bytes = header_bytes;
  for (Captured& frame : drive.all<Captured>()) frame.bytes = static_cast<uint32_t>(mbps * 1e6 / 8 / 25);
  drive.all<SourceStarted>()[0].floor_bytes_per_s = 0;
  drive.fault({at(2s), kHome, SiteTrouble::kKilled, at(15s)});
  drive.add(SaidThin{at(4ms), kSender});
  drive.add(SaidThin{at(11ms), kReceiver});
  return drive;
}

TEST(ThinRule, OnlyAStreamUnderTheLeastRateMayGoWithoutAPath) {
  for (const auto& [mbps, header_bytes] : {std::pair{0.5, 28U}, {0.7, 48U}, {1.0, 100U}}) {
    EXPECT_THAT(drive_at(mbps, header_bytes).broken(), only(kNotSoThin));
    const Judgement judgement = drive_at(mbps - 0.001, header_bytes).judge();
    EXPECT_TRUE(judgement.passed) << judgement.verdict;
    EXPECT_EQ(judgement.summary["set_aside"][0]["clause"], kTooThin.clause);
  }
}

TEST(ThinRule, BothEndsMustSaySo) {
  Drive drive = drive_at(0.25);
  drive.all<SaidThin>().pop_back();
  EXPECT_THAT(drive.broken(), only(kThinUnsaid));
  drive.all<SaidThin>()[0].car = kReceiver;
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
}

TEST(ThinRule, CarsMayAskForRevocationsButOnlySeldomAndUnderTheCap) {
  const auto asking = [](Duration gap, uint32_t bytes, CellularKind kind = CellularKind::kHandshake) {
    Drive drive = drive_at(0.25);
    for (Duration when = 3s; when < 20s; when += gap)
      drive.send(at(when), kReceiver, Direction::kUp, kind, bytes);
    return drive.broken();
  };
  EXPECT_THAT(asking(2s, 200), testing::IsEmpty());
  EXPECT_THAT(asking(1s, 200), only(kThinSpent));
  EXPECT_THAT(asking(5s, 200, CellularKind::kHeartbeat), only(kThinSpent));
  EXPECT_THAT(asking(5s, 20'000), testing::Not(testing::IsEmpty()));
}

TEST(ThinRule, NothingElseMayBeSpent) {
  Drive drive = drive_at(0.25);
  drive.spend(at(5s), 60);
  EXPECT_THAT(drive.broken(), only(kThinSpent));
}

}  // namespace
}  // namespace sidelink::lab::check
