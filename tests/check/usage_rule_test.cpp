// What promise 4 leaves aside and its nearest neighbours that it does not, the day of each byte, and the
// cars' figures for their video.
#include "base/calendar.h"
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

// A downlink is lost at 1 s, and the settled ledger lacks it.
struct LostDownlink : testing::Test {
  LostDownlink() {
    drive.send(at(1s), kSender, Direction::kDown, CellularKind::kOther, 1000).fate = CellularFate::kLost;
    drive.add(LedgerAnswer{at(9s), kSender, at(9s), true, {}});
  }

  void cut_until(Instant until) {
    SiteFault cut{at(500ms), kHome, SiteTrouble::kCut, until};
    for (size_t site = 1; site < drive.run.neighbours.size(); ++site)
      cut.cut_from_sites.push_back(static_cast<SiteId>(site));
    drive.fault(cut);
  }

  void kill(Instant disk_lost_from) {
    drive.fault({.at = at(3900ms),
                 .site = kHome,
                 .trouble = SiteTrouble::kKilled,
                 .until = at(4s),
                 .disk_lost_from = disk_lost_from});
  }

  void replace(Instant from, Instant until) {
    drive.fault({.at = from,
                 .site = kHome,
                 .trouble = SiteTrouble::kPaused,
                 .until = from + 1us,
                 .process = record::RelayProcess::kFirst,
                 .frozen_for = until - from});
    drive.fault({.at = until,
                 .site = kHome,
                 .trouble = SiteTrouble::kKilled,
                 .until = until + 1us,
                 .disk_lost_from = from,
                 .process = record::RelayProcess::kSecond});
  }

  bool incomplete() { return std::ranges::count(drive.broken(), "ledger.incomplete") > 0; }

  Drive drive;
};

TEST_F(LostDownlink, IsSetAsideAndListedIfItsRelayWasCutOffAndLostItsDisk) {
  cut_until(at(2901ms));
  kill(at(0s));
  EXPECT_FALSE(incomplete());
  const Judgement judgement = drive.judge();
  EXPECT_EQ(judgement.summary["ledger"]["set_aside_bytes"], 1000);
  EXPECT_EQ(judgement.summary["set_aside"][0]["clause"], "reached_no_disk");
}

TEST_F(LostDownlink, IsNotIfTheCutEndedASecondBeforeTheKill) {
  cut_until(at(2900ms));
  kill(at(0s));
  EXPECT_TRUE(incomplete());
}

TEST_F(LostDownlink, IsNotIfTheRelaysOwnDiskSurvivedUnlessThatWasFull) {
  cut_until(at(4s));
  kill(kNever);
  EXPECT_TRUE(incomplete());
  drive.fault({at(0s), kHome, SiteTrouble::kFullDisk, at(4s)});
  EXPECT_FALSE(incomplete());
}

TEST_F(LostDownlink, IsNotIfItsRelayMerelyStaysDown) {
  cut_until(at(4s));
  drive.fault({.at = at(3900ms), .site = kHome, .trouble = SiteTrouble::kKilled, .until = kNever});
  EXPECT_TRUE(incomplete());
}

TEST_F(LostDownlink, IsIfTheRelaysOwnDiskWasLostBeforeItsRestart) {
  cut_until(at(4s));
  kill(kNever);
  const auto lose_disk = [&](Instant when) {
    drive.fault({.at = when,
                 .site = kHome,
                 .trouble = SiteTrouble::kKilled,
                 .until = when + 10ms,
                 .disk_lost_from = at(0s)});
  };
  lose_disk(at(5100ms));  // it has had a second's reach since the restart
  EXPECT_TRUE(incomplete());
  lose_disk(at(3950ms));
  EXPECT_FALSE(incomplete());
}

TEST_F(LostDownlink, IsNotIfItArrived) {
  cut_until(at(4s));
  kill(at(0s));
  MeteredDatagram& downlink = drive.all<MeteredDatagram>().back();
  downlink.fate = CellularFate::kDelivered;
  downlink.arrival = at(1005ms);
  EXPECT_TRUE(incomplete());
}

TEST_F(LostDownlink, IsNotIfItArrivedOnlyAfterItsCarHadRestarted) {
  cut_until(at(4s));
  kill(at(0s));
  MeteredDatagram& downlink = drive.all<MeteredDatagram>().back();
  downlink.fate = CellularFate::kDelivered;
  downlink.arrival = at(1005ms);
  drive.add(record::CarFault{at(900ms), kSender, record::CarTrouble::kKilled, at(950ms)});
  EXPECT_TRUE(incomplete());
  drive.add(record::CountsLost{at(950ms), kSender, at(4s)});
  EXPECT_TRUE(incomplete()) << "a delivered datagram is left aside only in a killed party's last second";
  drive.add(record::CarFault{at(2s), kSender, record::CarTrouble::kKilled, at(2050ms)});
  EXPECT_FALSE(incomplete());
}

TEST_F(LostDownlink, IsInTheLastSecondOfARelayThatWasPausedUntilItWasKilled) {
  kill(kNever);
  EXPECT_TRUE(incomplete());
  drive.fault({at(2s), kHome, SiteTrouble::kPaused, at(4s)});
  EXPECT_FALSE(incomplete());
}

TEST_F(LostDownlink, IsInTheLastSecondOfAReplacedRelayOnlyIfThatNeverWakes) {
  replace(at(1100ms), at(3950ms));
  EXPECT_TRUE(incomplete());
  kill(kNever);
  EXPECT_FALSE(incomplete());
}

TEST_F(LostDownlink, IsNotExcusedByTheEndOfAReplacementThatDidNotSendIt) {
  replace(at(1100ms), at(1500ms));
  EXPECT_TRUE(incomplete());
}

TEST_F(LostDownlink, IsNotExcusedByTheFreezeOfTheProcessThatItsSenderReplaced) {
  replace(at(500ms), at(3950ms));
  kill(kNever);
  EXPECT_TRUE(incomplete());
}

TEST_F(LostDownlink, IsNotExcusedByTheLossOfAReplacementsDisk) {
  cut_until(at(4s));
  replace(at(1600ms), at(3300ms));
  kill(kNever);
  EXPECT_TRUE(incomplete());
}

TEST_F(LostDownlink, IsInTheLastSecondOfAReplacement) {
  replace(at(500ms), at(2s));
  EXPECT_FALSE(incomplete());
}

TEST_F(LostDownlink, IsNotHiddenByWhatTheCarHoldsAndTheLedgerHasAlready) {
  drive.send(at(2s), kSender, Direction::kDown, CellularKind::kOther, 5000);
  drive.all<LedgerAnswer>().back().rows = {{kStream, kHome, 0, 4990}};
  drive.add(HeldEntry{at(9s), kSender, {kStream, kHome, 0, 5000}});
  EXPECT_TRUE(incomplete());
}

TEST_F(LostDownlink, IsNotIfItsRelayRanForASecondBetweenPauses) {
  for (const Duration begins : {1900ms, 2800ms, 3700ms})
    drive.fault({at(begins), kHome, SiteTrouble::kPaused, at(begins + 10ms)});
  kill(kNever);
  EXPECT_TRUE(incomplete());
}

TEST_F(LostDownlink, IsNotIfTheRelaysOwnDiskWasSlowButSyncedWithinASecond) {
  cut_until(at(4s));
  kill(kNever);
  Drive slower = drive;
  drive.fault({.site = kHome, .trouble = SiteTrouble::kSlowDisk, .until = at(4s), .sync_extra = 999ms});
  EXPECT_TRUE(incomplete());
  slower.fault({.site = kHome, .trouble = SiteTrouble::kSlowDisk, .until = at(4s), .sync_extra = 1s});
  EXPECT_THAT(slower.broken(), testing::Not(testing::Contains("ledger.incomplete")));
}

TEST_F(LostDownlink, IsNotHiddenByAnAcknowledgementThatTheCarWasNeverSent) {
  drive.all<MeteredDatagram>().back().bytes = 100;
  drive.add(HeldEntry{at(9s), kSender, {kStream, kHome, 0, 100}});
  EXPECT_TRUE(incomplete());
}

TEST_F(LostDownlink, IsIfASlowSyncThatBeganDuringItsFaultLastedUntilTheKill) {
  cut_until(at(4s));
  kill(kNever);
  drive.fault({.at = at(900ms),
               .site = kHome,
               .trouble = SiteTrouble::kSlowDisk,
               .until = at(2500ms),
               .sync_extra = 1500ms});
  EXPECT_FALSE(incomplete());
}

TEST_F(LostDownlink, IsNotIfItsRelayRestartedWithItAndThenHadASecondsReach) {
  drive.fault({at(2100ms), kHome, SiteTrouble::kKilled, at(2200ms)});
  kill(at(0s));
  cut_until(at(2900ms));
  EXPECT_TRUE(incomplete());
  cut_until(at(2901ms));
  EXPECT_FALSE(incomplete());
}

TEST_F(LostDownlink, IsNotInTheLastSecondOfItsCarSinceItsRelayHasTheCount) {
  drive.add(CarFault{at(1500ms), kSender, CarTrouble::kKilled, kNever});
  EXPECT_TRUE(incomplete());
}

TEST_F(LostDownlink, IsNotHiddenByWhatARestartedCarHolds) {
  drive.add(CarFault{at(3500ms), kSender, CarTrouble::kKilled, at(3600ms)});
  drive.send(at(2s), kSender, Direction::kDown, CellularKind::kOther, 5000);
  drive.all<LedgerAnswer>().back().rows = {{kStream, kHome, 0, 4990}};
  drive.add(HeldEntry{at(9s), kSender, {kStream, kHome, 0, 5000}});
  EXPECT_TRUE(incomplete());
}

TEST(MissingUplink, IsNotInTheLastSecondOfARelayThatWasAlreadyFrozen) {
  Drive drive;
  drive.spend(at(1s), 1000);
  drive.add(LedgerAnswer{at(9s), kSender, at(9s), true, {}});
  drive.fault({at(900ms), kHome, SiteTrouble::kPaused, at(3900ms)});
  drive.fault({at(3900ms), kHome, SiteTrouble::kKilled, at(4s)});
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.incomplete"));
}

TEST(MissingUplink, ThatItsCarLostIsSetAsideOnlyIfItsRelayCouldNotCountIt) {
  for (const bool arrived : {false, true}) {
    Drive drive;
    drive.send(at(500ms), kSender, Direction::kDown, CellularKind::kOther, 1);
    MeteredDatagram& uplink = drive.send(at(1s), kSender, Direction::kUp, CellularKind::kOther, 1000);
    if (!arrived) uplink.fate = CellularFate::kLost;
    drive.add(LedgerAnswer{at(9s), kSender, at(9s), true, {{kStream, kHome, 0, 1}}});
    EXPECT_THAT(drive.broken(), testing::Contains("ledger.incomplete"));
    drive.add(record::CountsLost{at(900ms), kSender, at(4s)});
    drive.add(CarFault{at(1900ms), kSender, CarTrouble::kUplinkStalled, at(4s)});
    EXPECT_EQ(std::ranges::count(drive.broken(), "ledger.incomplete"), arrived ? 1 : 0);
  }
}

// The car ran for 2.5 s more with a relay in reach, and then went back to an older disk.
TEST(MissingUplink, IsNotSetAsideIfItsCarHadTimeToReportIt) {
  Drive drive;
  drive.send(at(1s), kSender, Direction::kUp, CellularKind::kOther, 1000).fate = CellularFate::kLost;
  drive.add(CarFault{at(3500ms), kSender, CarTrouble::kKilled, at(3600ms)});
  drive.add(record::CountsLost{at(900ms), kSender, at(3500ms)});
  drive.add(LedgerAnswer{at(9s), kSender, at(9s), true, {}});
  EXPECT_THAT(drive.broken(), only(kIncomplete));
  for (const SiteId relay : {kHome, kNeighbour})
    drive.fault({at(1900ms), relay, SiteTrouble::kPaused, at(2600ms)});
  EXPECT_THAT(drive.broken(), testing::Not(testing::Contains("ledger.incomplete")));
}

// Bytes are sent at 3 s, and the clocks skip a day each second. The slack is 4 s.
TEST(DayRule, InARunOfWeeksBytesAreUnderADayThatHadCome) {
  const Day day{std::chrono::year{2030} / 1 / 1};
  for (const int later : {-1, 0, 7, 8}) {
    Drive drive(20s);
    drive.run.wall_at_start = day + 1min;
    drive.run.weeks = true;
    drive.run.day_every = 1s;
    drive.spend(at(3s), 1000);
    const StreamId filed = on_day(kStream, day + std::chrono::days{later});
    drive.add(LedgerAnswer{at(29s), kSender, at(29s), true, {{filed, kHome, 1000, 0}}});
    EXPECT_EQ(drive.broken().empty(), later == 0 || later == 7) << later;
  }
}

TEST(VideoFigures, AFaultExcusesOnlyWhatAKilledCarForgot) {
  Drive drive(20s);
  drive.fault({at(1s), kNeighbour, SiteTrouble::kPaused, at(2s)});
  drive.add(LedgerVideo{at(30s), kSender});
  for (const CarId car : {kReceiver, kSender}) {
    EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures"));
    drive.add(record::CountsLost{at(0s), car, at(20s)});
  }
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(DayRule, BytesAreUnderTheDayOnWhichTheyWereSentUnlessSeveralClocksAreWrong) {
  const Day day{std::chrono::year{2030} / 1 / 1};
  Drive drive;
  drive.run.wall_at_start = day + 1min;
  drive.spend(at(3s), 1000);
  StreamId& filed =
      drive.add(LedgerAnswer{at(9s), kSender, at(9s), true, {{on_day(kStream, day), kHome, 1000, 0}}})
          .rows[0]
          .stream;
  EXPECT_THAT(drive.broken(), nothing());
  filed = on_day(kStream, day - std::chrono::days{1});
  drive.run.wrong_clocks = 1;
  EXPECT_THAT(drive.broken(), only(kWrongDay));
  drive.run.wrong_clocks = 2;
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(DayRule, BytesMayBeUndatedOnlyUntilAReportOfTheCarsPresentRunIsAcknowledged) {
  for (const bool restarted : {false, true}) {
    Drive drive;
    drive.run.wall_at_start = Day{std::chrono::year{2030} / 1 / 1} + 1min;
    drive.run.wrong_clocks = 1;
    drive.send(at(1s), kSender, Direction::kUp, CellularKind::kOther).report = 7;
    if (restarted) drive.add(CarFault{at(1100ms), kSender, CarTrouble::kKilled, at(1200ms)});
    drive.send(at(2s), kSender, Direction::kDown, CellularKind::kOther).report = 7;
    drive.spend(at(3s), 1000);
    drive.add(LedgerAnswer{at(9s), kSender, at(9s), true, {{on_day(kStream, kNoDay), kHome, 1000, 0}}});
    EXPECT_EQ(std::ranges::count(drive.broken(), "ledger.wrong_day"), restarted ? 0 : 1);
  }
}

TEST(DayRule, OfTheDownlinksOnlyTheAnswerToAnAttachMayBeUndated) {
  for (const CellularKind kind : {CellularKind::kHandshake, CellularKind::kOther}) {
    Drive drive;
    drive.run.wall_at_start = Day{std::chrono::year{2030} / 1 / 1} + 1min;
    drive.run.wrong_clocks = 1;
    const uint64_t bytes = drive.send(at(2s), kSender, Direction::kDown, kind).bytes;
    drive.add(LedgerAnswer{at(9s), kSender, at(9s), true, {{on_day(kStream, kNoDay), kHome, 0, bytes}}});
    EXPECT_EQ(std::ranges::count(drive.broken(), "ledger.wrong_day"), kind == CellularKind::kOther ? 1 : 0);
  }
}

TEST(DayRule, RightClocksLeaveBytesUndatedOnlyIfTheyWereSteppedJustBeforeTheCarsFirstUplink) {
  for (const Duration first : {500ms, 4900ms, 5900ms, 6100ms}) {
    Drive drive(20s);
    drive.run.wall_at_start = Day{std::chrono::year{2030} / 1 / 1} + 1min;
    drive.run.weeks = true;
    drive.run.day_every = 5s;
    for (const Duration when : {first, Duration(10500ms)}) drive.spend(at(when), 1000);
    drive.add(LedgerAnswer{at(29s), kSender, at(29s), true, {{on_day(kStream, kNoDay), kHome, 1000, 0}}});
    EXPECT_EQ(std::ranges::count(drive.broken(), "ledger.wrong_day"), first == 5900ms ? 0 : 1)
        << to_ms(first);
  }
}

TEST(VideoRule, FramesBeforeTheFirstOfferThatWasHeardAreOwed) {
  Drive drive(20s);
  drive.keep_back(0, 299);
  const uint64_t sent = drive.all<Captured>().size() - 300;
  drive.add(LedgerVideo{at(30s), kSender, sent, sent, 0, sent * 10'000});
  drive.add(DirectMessage{at(0s), kSender, DirectKind::kOffer, kStream, {}, {{kReceiver, kNever, true}}});
  EXPECT_THAT(drive.broken(), testing::Not(testing::Contains("ledger.video_figures")));
  drive.add(DirectMessage{at(9s), kSender, DirectKind::kOffer, kStream, {}, {{kReceiver, at(9002ms), true}}});
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures"));
}

TEST(VideoRule, AStallMayAddOnlyThePicturesThatTheCameraDroppedInIt) {
  Drive drive(20s);
  drive.add(CarFault{at(2s), kSender, CarTrouble::kStalled, at(8s)});
  drive.add(CarFault{at(20s), kSender, CarTrouble::kStalled, at(23s)});
  Captured late = drive.all<Captured>().back();
  late.at = at(25s);
  ++late.number;
  const uint64_t frames = drive.all<Captured>().size();
  drive.add(late);
  drive.add(Watching{at(24s), kReceiver, kSender, false});
  const uint64_t most = frames + frames / 100 + 60 + static_cast<uint64_t>(3 * drive.run.groups[0].fps);
  LedgerVideo& video = drive.add(LedgerVideo{at(30s), kSender, most - 1, frames, 0, frames * 10'000});
  EXPECT_THAT(drive.broken(), testing::Not(testing::Contains("ledger.video_figures")));
  video.due = most + 1;
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures"));
  drive.add(CarFault{at(20s), kSender, CarTrouble::kPaused, at(23s)});
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures")) << "a pause is allowed for once";
}

TEST(VideoRule, AHaltedSenderMayAddOnlyTheFramesOfItsHalt) {
  Drive drive(20s);
  const uint64_t frames = drive.all<Captured>().size();
  drive.add(CarFault{at(22s), kSender, CarTrouble::kKilled, at(40s)});
  drive.add(Watching{at(25s), kReceiver, kSender, false});
  const uint64_t most = frames + frames / 100 + 60 + static_cast<uint64_t>(3 * drive.run.groups[0].fps);
  LedgerVideo& video = drive.add(LedgerVideo{at(30s), kSender, most, frames, 0, frames * 10'000});
  EXPECT_THAT(drive.broken(), testing::Not(testing::Contains("ledger.video_figures")));
  ++video.due;
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures"));
}

TEST(VideoRule, OnlyFramesFromBeforeTheStreamBeganMayBeLeftOut) {
  for (const FrameNumber first : {0, 1}) {
    Drive drive(20s);
    drive.keep_back(first, first + 99);
    drive.add(DirectMessage{at(0s), kSender, DirectKind::kOffer, kStream, {}, {{kReceiver, kNever, true}}});
    const uint64_t sent = drive.all<Captured>().size() - 100;
    drive.add(LedgerVideo{at(30s), kSender, sent, sent, 0, sent * 10'000});
    EXPECT_EQ(std::ranges::count(drive.broken(), "ledger.video_figures"), first == 0 ? 0 : 1);
  }
}

TEST(VideoRule, FramesBetweenTwoOffersThatWereHeardAreOwedHoweverBadTheLink) {
  Drive drive(20s);
  drive.keep_back(0, 299);
  const uint64_t sent = drive.all<Captured>().size() - 300;
  drive.add(LedgerVideo{at(30s), kSender, sent, sent, 0, sent * 10'000});
  const Instant first = drive.all<Captured>().front().at;
  const auto offer = [&](Duration after) {
    drive.add(DirectMessage{
        first + after, kSender, DirectKind::kOffer, kStream, {}, {{kReceiver, first + after + 2ms, true}}});
  };
  offer(100ms);
  EXPECT_THAT(drive.broken(), testing::Not(testing::Contains("ledger.video_figures")));
  offer(9s);
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures"));
}

TEST(VideoRule, AStartThatIsLateOnAGoodLinkExcusesNothing) {
  Drive drive(20s);
  drive.keep_back(0, 99);
  const uint64_t sent = drive.all<Captured>().size() - 100;
  drive.add(LedgerVideo{at(30s), kSender, sent, sent, 0, sent * 10'000});
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures")) << "with no offer";
  drive.add(DirectMessage{at(0s), kSender, DirectKind::kOffer, kStream, {}, {{kReceiver, at(2ms), false}}});
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures")) << "with one that arrived";
  drive.run.groups[0].encode_time = kFrameDeadline + 1ms;
  EXPECT_THAT(drive.broken(), testing::Not(testing::Contains("ledger.video_figures")))
      << "but an encoder that is too slow does";
}

TEST(VideoRule, OnlyAsManyFramesAsACarStillHoldsMayBeMissing) {
  Drive drive(20s);
  const uint64_t frames = drive.all<Captured>().size();
  drive.add(LedgerVideo{at(30s), kSender, frames, frames - 300, 0, frames * 10'000});
  HeldVideo& held = drive.add(HeldVideo{{at(30s), kReceiver, 0, 300}});
  EXPECT_THAT(drive.broken(), nothing());
  held.shown = 200;
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures"));
}

TEST(VideoRule, AHeldEntryExcusesOnlyWhatTheLedgerLacksOfIt) {
  Drive drive(20s);
  const uint64_t frames = drive.all<Captured>().size();
  drive.add(LedgerVideo{at(30s), kSender, 0, 0, 0, frames * 10'000, kStream, kHome});
  drive.add(LedgerVideo{at(30s), kReceiver, frames, frames - 200, 0, 0, kStream, kHome});
  HeldVideo& held = drive.add(HeldVideo{{at(30s), kReceiver, frames, frames, 0, 0, kStream, kHome}});
  EXPECT_THAT(drive.broken(), nothing());
  held.shown = frames - 200;
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures"));
}

TEST(VideoRule, EachJoinOfAStreamUnderWayMayAddOneFrame) {
  Drive drive(20s);
  const uint64_t frames = drive.all<Captured>().size();
  constexpr int kJoins = 100;
  for (int join = 1; join <= kJoins; ++join) {
    drive.add(Watching{at(join * 150ms), kReceiver, kSender, false});
    drive.add(Watching{at(join * 150ms), kReceiver, kSender, true});
  }
  const uint64_t most = frames + frames / 100 + 60 + kJoins;
  LedgerVideo& video = drive.add(LedgerVideo{at(30s), kSender, most, frames, 0, frames * 10'000});
  EXPECT_THAT(drive.broken(), testing::Not(testing::Contains("ledger.video_figures")));
  ++video.due;
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures"));
}

TEST(VideoRule, TheCarsFiguresAreThoseOfTheMeter) {
  Drive drive(20s);
  const uint64_t frames = drive.all<Captured>().size();
  LedgerVideo& video = drive.add(LedgerVideo{at(30s), kSender, frames, frames, 0, frames * 10'000});
  EXPECT_THAT(drive.broken(), nothing());
  for (FrameNumber frame = 100; frame < 400; frame += 3) drive.lose(frame);
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.video_figures"));
  video.shown -= 100;
  EXPECT_THAT(drive.broken(), testing::Not(testing::Contains("ledger.video_figures")));
}

}  // namespace
}  // namespace sidelink::lab::check
