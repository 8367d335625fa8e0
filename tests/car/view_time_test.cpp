// The time for which a driver wanted a view reaches the ledger, with the cause of what was not shown.
#include "support/reports_test.h"

namespace sidelink::test {
namespace {

struct ViewTime : Reports {
  static double seconds(uint64_t time) { return to_seconds(time * Duration(kViewTimeUnit)); }

  static double wanted(const Video& video) {
    uint64_t time = 0;
    for (const auto count : kViewTimes) time += count == &Video::nobody_ahead ? 0 : video.*count;
    return seconds(time);
  }

  void end_view(CarId car) {
    trip->car(car).unwatch(kSender, trip->clock(trip->machine(car)));
    trip->run(4s);
  }

  void deafen(CarId car, Duration span) {
    trip->hears = [car](CarId listener, const Datagram&) { return listener != car; };
    trip->run(span);
    trip->hears = [](CarId, const Datagram&) { return true; };
  }
};

TEST_F(ViewTime, IsAllShownOnAGoodLinkAndAllIsInTheLastReport) {
  begin();
  trip->run(6s);
  end_view(kNear);
  const Video video = video_of(kNear);
  EXPECT_NEAR(wanted(video), 10, 0.11);
  EXPECT_NEAR(seconds(video.view_shown), 10, 0.11);
  for (const LedgerEntry& entry : trip->car(kNear).held_entries())
    EXPECT_THAT(entry.video, testing::AnyOf(Video{}, video));
}

TEST_F(ViewTime, IsAllInTheLastReportOfAStreamThatItsSenderEnds) {
  begin();
  trip->run(12s);
  trip->camera.on = false;
  trip->car(kSender).stop_streaming(trip->clock(trip->machine(kSender)));
  trip->run(4s);
  EXPECT_NEAR(seconds(video_of(kNear).view_shown), 16, 0.21);
}

TEST_F(ViewTime, OfAViewerThatIsNeverLetInIsTakenInByTheStreamsCars) {
  const CarId fourth{5};
  begin();
  trip->add_car(CarId{4}, kSender, SiteId{0});
  trip->run(1s);
  trip->add_car(fourth, kSender, SiteId{0});
  trip->run(20s);
  EXPECT_GE(seconds(video_of(fourth).dark_refused), 12);
  end_view(fourth);
  const Video video = video_of(fourth);
  EXPECT_NEAR(wanted(video), 20, 0.21);
  EXPECT_GT(seconds(video.dark_refused), 19);
  EXPECT_NEAR(video.due, 20 / 0.033, 20);
  EXPECT_EQ(video.shown + video.view_shown, 0);
  const ledger::Filter undated{.day_first = kNoDay, .day_last = kNoDay, .car = fourth};
  EXPECT_THAT(ledger::read_bill(ledger::layout_of(trip->city), undated, {}, ask()).value(), IsEmpty());
}

TEST_F(ViewTime, GoesOnForAsLongAsARadioIsDeaf) {
  begin();
  deafen(kNear, 55s);
  trip->run(6s);
  end_view(kNear);
  const Video video = video_of(kNear);
  EXPECT_NEAR(wanted(video), 65, 0.31);
  EXPECT_GT(seconds(video.dark_unheard), 50) << "repairs alone show a few frames at first";
  EXPECT_GT(seconds(video.view_shown), 9);
}

TEST_F(ViewTime, IsLaidToTheCameraWhileItsCarSaysThatThatIsDead) {
  begin();
  trip->camera.on = false;
  car::Car& sender = trip->car(kSender);
  sender.troubles().own = SenderTrouble::kCamera;
  for (int look = 0; look < 250; ++look) {
    trip->run(100ms);
    if (look > 20) sender.skip_frame(trip->clock(trip->machine(kSender)));
  }
  sender.troubles().own = {};
  trip->camera.on = true;
  trip->run(6s);
  end_view(kNear);
  const Video video = video_of(kNear);
  EXPECT_NEAR(wanted(video), 35, 0.31);
  EXPECT_NEAR(seconds(video.dark_camera), 24, 2);
}

TEST_F(ViewTime, IsLaidToLossWhileTheSenderIsHeard) {
  begin();
  trip->loses = [](const wire::PacketHeader& header) { return header.index > 1; };
  trip->run(5s);
  trip->loses = [](const wire::PacketHeader&) { return false; };
  trip->run(2s);
  end_view(kNear);
  const Video video = video_of(kNear);
  EXPECT_GT(seconds(video.dark_loss), 2);
  EXPECT_NEAR(seconds(video.dark_loss + video.view_shown), 11, 0.21);
}

TEST_F(ViewTime, WithNobodyAheadIsKeptApart) {
  begin();
  trip->car(kNear).note_nobody_ahead(true, trip->clock(trip->machine(kNear)));
  trip->run(25s);
  trip->car(kNear).note_nobody_ahead(false, trip->clock(trip->machine(kNear)));
  trip->run(4s);
  EXPECT_NEAR(seconds(video_of(kNear).nobody_ahead), 25, 0.11);
}

TEST_F(ViewTime, SaysOnceInWhichMinuteItBegan) {
  begin();
  const auto minute = static_cast<uint64_t>((trip->wall - day_of(trip->wall)) / 1min);
  trip->run(24s);
  end_view(kNear);
  EXPECT_THAT(video_of(kNear).view_began - kViewBegan, testing::AnyOf(minute - 1, minute));
  EXPECT_THAT(trip->car(kNear).held_entries(),
              testing::Each(testing::Field(&LedgerEntry::video, testing::AnyOf(Video{}, video_of(kNear)))));
}

}  // namespace
}  // namespace sidelink::test
