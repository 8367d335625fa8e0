// Streams of every shape, and cars that restart, move or have wrong clocks.
#include "car/common/config.h"
#include "car/common/counter.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using car::Counter;

Plan plan_for(double frames_per_s, size_t frame_bytes) {
  Plan plan = Trip::plan();
  plan.camera.period = [=] { return from_seconds(1 / frames_per_s); };
  plan.camera.bytes = [=](FrameNumber) { return frame_bytes; };
  plan.camera.floor_bytes_per_s = 0.9 * frames_per_s * static_cast<double>(frame_bytes);
  return plan;
}

struct Stream : TripTest {};
struct Moving : HandoffTest {};
INSTANTIATE_TEST_SUITE_P(, Moving, HandoffTest::all(), HandoffTest::name);

TEST_P(Moving, FramesAtAndAroundWholePayloadsAreByteExact) {
  Plan plan = Trip::plan();
  plan.camera.bytes = [](FrameNumber frame) {
    return std::array<size_t, 4>{1, 2, 21, 60}.at(frame / 3 % 4) * wire::kPayloadBytesMax + frame % 3 - 1;
  };
  plan.camera.floor_bytes_per_s /= 4;
  begin(plan);
  hand_off();
  trip->loses = [](const wire::PacketHeader& header) {
    return header.frame % 5 == 0 && header.index + 1 == header.count;
  };
  EXPECT_EQ(trip->run_counting_missed(2s), 0);
  EXPECT_GE(trip->repairs.size(), 2 * 12);
}

TEST_P(Moving, AKeyFrameOf300KilobytesIsRepairedWhole) {
  begin();
  const FrameNumber key = hand_off();
  trip->camera.bytes = [=](FrameNumber frame) { return frame == key ? 300'000 : 24'000; };
  trip->packet_spacing = 50us;
  trip->loses = [=](const wire::PacketHeader& header) {
    return header.frame == key && header.index % 37 == 0;
  };
  EXPECT_EQ(trip->run_counting_missed(500ms), 0);
  EXPECT_THAT(trip->packets_repaired(kFar, key), ElementsAre(0, 37, 74, 111, 148, 185, 222, 259));
}

TEST_F(Stream, RefusingAFrameOfAChainMakesTheVeryNextAKeyFrame) {
  const auto key_wanted_after_loss = [&](bool chained, bool repairable) {
    Plan plan = Trip::plan();
    plan.camera.chained = chained;
    begin(plan);
    const FrameNumber frame = trip->run_to_next_frame();
    trip->camera.bytes = [=](FrameNumber) { return 600'000; };  // the budget cannot buy all of it
    trip->packet_spacing = 10us;
    lose(frame, 1, repairable ? 1 : 500);
    trip->run(30ms);
    EXPECT_EQ(trip->packets_repaired(kNear, frame).empty(), !repairable);
    const bool wanted = std::as_const(trip->car(kSender)).key_wanted(trip->now());
    EXPECT_EQ(trip->car(kSender).references(trip->now()).key_wanted, wanted);
    return wanted;
  };
  EXPECT_TRUE(key_wanted_after_loss(true, false));
  EXPECT_FALSE(key_wanted_after_loss(true, true));
  EXPECT_FALSE(key_wanted_after_loss(false, false));
}

TEST_F(Stream, AStallOfTheSenderEndsItOnlyIfTheCameraHasAGapToo) {
  const auto goes_on = [&](bool camera_kept_a_frame) {
    begin();
    car::Car& sender = trip->car(kSender);
    const StreamId stream = sender.own_stream().value();
    const Instant woke = trip->now() + 270ms;
    sender.tick(woke);
    if (camera_kept_a_frame) {
      EXPECT_TRUE(sender.send_frame({trip->camera.next, {}, woke - 120ms, Bytes(100)}, woke + 10ms));
    }
    sender.tick(woke + kFrameDeadline);
    return sender.own_stream() == stream;
  };
  EXPECT_TRUE(goes_on(true));
  EXPECT_FALSE(goes_on(false));
}

TEST_F(Stream, AfterAStallThatItsReceiversDidNotOutlastItSpendsOnlyWhatItEarnsAnew) {
  begin();
  trip->run_to_next_frame();
  for (const CarId car : {kSender, kNear, kFar}) trip->machine(car).paused = true;
  trip->run(230ms);
  const StreamId stream = trip->car(kSender).own_stream().value();
  const Instant woke = trip->clock(trip->machine(kSender));
  ASSERT_TRUE(trip->car(kSender).send_frame({trip->camera.next++, {}, woke - 100ms, Bytes(100)}, woke));
  trip->machine(kSender).paused = false;
  trip->keeps_floor = false;
  trip->camera.bytes = [](FrameNumber) { return 1000; };
  trip->run_to_next_frame();
  trip->run(1ms);

  const FrameNumber first = trip->camera.next - 1;
  size_t spent = 0;
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.path != Datagram::Path::kDirect && !wire::is_backhaul(datagram.kind()))
      spent += datagram.bytes.size();
    return false;
  };
  const CarId newcomer{4};
  trip->add_car(newcomer, kSender, SiteId{0});
  trip->run(400ms);
  EXPECT_EQ(trip->car(kSender).own_stream(), stream);
  EXPECT_GT(trip->frames_shown(newcomer), 0);
  EXPECT_LT(spent, (trip->camera.next - first) * 1000 * 8 / 100);
}

TEST_F(Stream, TheSmallestAndLargestFramesPassAndOthersAreRefused) {
  begin();
  const FrameNumber first = trip->run_to_next_frame();
  trip->packet_spacing = 10us;
  trip->camera.bytes = [=](FrameNumber frame) {
    return frame == first ? 1 : frame == first + 1 ? kFrameBytesMax : 24'000;
  };
  EXPECT_EQ(trip->run_counting_missed(500ms), 0);
  for (const size_t bytes : {size_t{0}, kFrameBytesMax + 1}) {
    const Result<> sent =
        trip->car(kSender).send_frame({trip->camera.next, {}, trip->now(), Bytes(bytes)}, trip->now());
    ASSERT_FALSE(sent);
    EXPECT_THAT(sent.error().message, testing::HasSubstr("must have 1 to 1000000"));
  }
}

TEST_P(Moving, NumbersAndStampsThatWrapMakeNoDifference) {
  const auto run = [&](FrameNumber first, Instant start) {
    Plan plan = Trip::plan();
    plan.camera.next = first;
    plan.start = start;
    begin(plan);
    hand_off();
    trip->loses = [=](const wire::PacketHeader& header) {
      return (header.frame - first) % 4 == 0 && (header.index == 3 || header.frame - first == 160);
    };
    EXPECT_EQ(trip->run_counting_missed(3s), 0);
    std::vector<std::tuple<CarId, FrameNumber, Duration>> events;
    for (const Showing& each : trip->showings)
      events.emplace_back(each.car, each.number - first, each.at - start);
    for (const Trip::Repair& each : trip->repairs)
      events.emplace_back(each.car, each.frame - first, each.at - start);
    return events;
  };
  const auto usual = run(0, Instant{10min});
  EXPECT_EQ(run(UINT32_MAX - 159, Instant{Duration{int64_t{1} << 32} - 5290ms}), usual);
  EXPECT_EQ(run(INT32_MAX - 159, Instant{Duration{int64_t{1} << 31} - 5290ms}), usual);
}

TEST_P(Moving, ClocksHalfTheRangeOfAStampApartMakeNoDifference) {
  trip.emplace();
  trip->machine(kSender).clock_offset = Duration{int64_t{1} << 31};
  trip->machine(kNear).clock_offset = 6500us;
  trip->machine(SiteId{1}).clock_offset = Duration{int64_t{1} << 31} + 8ms;
  trip->run(4s);
  hand_off();
  trip->loses = [](const wire::PacketHeader& header) {
    return header.frame % 4 == 0 && (header.index == 3 || header.frame == 160);
  };
  EXPECT_EQ(trip->run_counting_missed(3s), 0);
}

TEST_P(Moving, ASenderThatRestartsWithARepairInFlightResumesUnmixed) {
  begin();
  trip->run(1s);
  const StreamId old_stream = trip->car(kSender).own_stream().value();
  const FrameNumber frame = hand_off();
  lose(frame, 3, 5);
  while (trip->sent[Kind::kUpload] == 0 && trip->camera.next < frame + 2) trip->run(250us);
  ASSERT_GT(trip->sent[Kind::kUpload], 0);
  const auto before = trip->outcome().ledger.at({kSender, SiteId{0}, Side::kCar});

  // The new run uses the same frame number for other bytes, and loses the same packets of it.
  trip->start_car(trip->car_identities.at(kSender));
  trip->camera.next = frame;
  trip->run(200ms);
  EXPECT_NE(trip->car(kSender).own_stream(), old_stream);
  trip->run(2s);
  lose_a_packet_of_every(5);
  EXPECT_EQ(trip->run_counting_missed(1s), 0);

  // Its totals begin again from zero, and are added to the first run's.
  trip->camera.on = false;
  trip->run(3s);
  uint64_t up = 0;
  for (const auto& [key, totals] : trip->outcome().ledger) {
    if (std::get<0>(key) == kSender && std::get<2>(key) == Side::kCar) up += totals.first;
  }
  EXPECT_GE(up, before.first + 6 * wire::kPayloadBytesMax);
}

TEST_P(Moving, RepairsResumeWhenSourcePortsChange) {
  begin();
  hand_off();
  lose_a_packet_of_every(3);
  for (const CarId car : {kSender, kNear, kFar}) {
    trip->change_port(car);
    trip->run(750ms);
    EXPECT_EQ(trip->run_counting_missed(1s), 0) << raw(car);
  }
}

TEST_P(Moving, StepsOfTheWallClockGiveNoStaleFrameAndNoFreshBudget) {
  begin();
  const std::optional<StreamId> stream = trip->car(kSender).own_stream();
  hand_off();
  trip->loses = [](const wire::PacketHeader& header) {
    return header.index == 2 || (header.index == 3 && header.frame % 2 == 0);
  };
  for (const std::chrono::seconds step : {1s, -1s, 3600s, -3600s, 86'400s}) {
    trip->wall += step;
    const size_t repairs = trip->repairs.size();
    EXPECT_GT(trip->run_counting_missed(2500ms), 0) << "the budget should be too small for this loss";
    EXPECT_GT(trip->repairs.size(), repairs);
  }
  EXPECT_EQ(trip->car(kSender).own_stream(), stream);
}

TEST_F(Stream, ClocksThatDriftForAnHourGiveNoStaleFrameAndLoseNoRepair) {
  Plan plan = plan_for(8, 8000);
  plan.step = 4ms;
  trip.emplace(plan);
  trip->machine(kSender).clock_drift = 80e-6;
  trip->machine(kNear).clock_drift = -80e-6;
  trip->machine(kFar).clock_drift = 160e-6;
  trip->machine(SiteId{0}).clock_drift = -80e-6;
  trip->run(2s);
  lose_a_packet_of_every(100);
  EXPECT_EQ(trip->run_counting_missed(1h), 0);
  const Showing& last = trip->showings.back();
  EXPECT_GT(last.deadline, last.capture + kFrameDeadline - 2 * plan.step);
}

TEST_F(Stream, AFourthReceiverIsRefusedUntilOneLeaves) {
  const CarId third{4};
  const CarId fourth{5};
  begin();
  trip->add_car(third, kSender, SiteId{0});
  trip->run(1s);
  trip->add_car(fourth, kSender, SiteId{0});
  trip->run(1s);
  lose_a_packet_of_every(5);
  EXPECT_EQ(trip->run_counting_missed(2s, {kNear, kFar, third}), 0);
  EXPECT_EQ(trip->car(fourth).watch_state(kSender), car::WatchState::kRefusedFull);
  EXPECT_EQ(trip->frames_shown(fourth), 0);
  EXPECT_EQ(trip->car(fourth).relay(), std::nullopt);

  trip->car(kNear).unwatch(kSender, trip->now());
  trip->run(2s);
  EXPECT_EQ(trip->car(fourth).watch_state(kSender), car::WatchState::kWatching);
  EXPECT_EQ(trip->run_counting_missed(1s, {kFar, third, fourth}), 0);
}

TEST_F(Stream, AFullStreamOffersOftenWhileAReceiverIsSilent) {
  const CarId third{4};
  begin();
  trip->add_car(third, kSender, SiteId{0});
  trip->run(2s);
  const auto offers_in_two_seconds = [&] {
    trip->sent.clear();
    trip->run(2s);
    return trip->sent[Kind::kOffer];
  };
  const size_t usual = offers_in_two_seconds();
  trip->start_car(trip->car_identities.at(third));
  trip->drops = [](const Datagram& datagram) { return datagram.path == Datagram::Path::kDirect; };
  EXPECT_GT(offers_in_two_seconds(), 2 * usual);
}

TEST_F(Stream, ASenderThatWakesDoesNotAnswerEachRequestThatWaited) {
  begin();
  trip->machine(kSender).paused = true;
  trip->run(150ms);
  ASSERT_GT(trip->asked.size(), 30);
  trip->sent.clear();
  trip->machine(kSender).paused = false;
  trip->run(250us);
  EXPECT_GE(trip->sent[Kind::kNotice], 2);
  EXPECT_LE(trip->sent[Kind::kNotice], 6);
}

struct DroppedPictures : TripTest {
  // In 10 s, if the camera drops one picture in so many.
  size_t notices(std::optional<double> station_share, int one_in) {
    Plan plan = plan_for(30, 1000);
    plan.policy->channel.station_share = station_share;
    plan.policy->repair = false;
    plan.policy->direct_resend = true;
    begin(plan);
    trip->run(2s);
    trip->camera.period = [one_in, n = 0]() mutable { return ++n % one_in == 0 ? 100ms : 33ms; };
    const size_t before = trip->sent[Kind::kNotice];
    trip->run(10s);
    return trip->sent[Kind::kNotice] - before;
  }
};

TEST_F(DroppedPictures, MisledViewersAreToldUnderACarsLimitToo) {
  EXPECT_EQ(notices(0.3, 30), notices({}, 30));
}

TEST_F(DroppedPictures, MisledViewersAreToldOnlyAFewTimesASecond) {
  EXPECT_LT(notices({}, 5), notices({}, 1000) + 60);
}

TEST_F(Stream, AFrameThatIsOvertakenBeforeItIsOverdueIsStillShown) {
  begin();
  const FrameNumber overtaken = trip->run_to_next_frame() + 1;
  trip->camera.bytes = [](FrameNumber) { return 1000; };
  trip->camera.period = [] { return 4ms; };
  trip->extra_delay = [=](const Datagram& datagram) {
    const std::optional<wire::PacketHeader> header = packet_in(datagram);
    return header && header->frame == overtaken ? 7ms : 0ms;
  };
  trip->run(100ms);
  EXPECT_THAT(trip->missed(kNear, overtaken, overtaken + 2), testing::IsEmpty());
}

TEST_F(Stream, FeedbackWaitsUntilAFrameIsOffTheAir) {
  begin();
  trip->packet_spacing = 700us;  // as on a radio that must wait for access
  trip->run(3s);
  bool on_air = false;
  // The link's delay is longer than the spacing, so a frame is off the air before its last two packets
  // arrive.
  trip->after_delivery = [&](const Datagram& datagram) {
    if (datagram.kind() == Kind::kVideo) on_air = packet_in(datagram).value().index + 2 < kPackets;
  };
  trip->drops = [&](const Datagram& datagram) {
    EXPECT_FALSE(datagram.kind() == Kind::kFeedback && on_air);
    return false;
  };
  trip->sent = {};
  trip->run(10s);
  EXPECT_GT(trip->sent[Kind::kFeedback], 40);
}

TEST_F(Stream, TwoCarsThatRaceForTheLastPlaceDoNotBothGetIt) {
  begin();
  for (const CarId car : {CarId{4}, CarId{5}}) trip->add_car(car, kSender, SiteId{0});
  trip->run(4s);
  EXPECT_EQ(trip->car(kSender).receiver_count(), 3);
  EXPECT_THAT(
      (std::array{trip->car(CarId{4}).watch_state(kSender), trip->car(CarId{5}).watch_state(kSender)}),
      testing::UnorderedElementsAre(car::WatchState::kWatching, car::WatchState::kRefusedFull));
}

TEST_P(Moving, AReceiverThatKeepsRestartingDoesNotRefillItsCredit) {
  begin(plan_for(30, 2000));
  hand_off();
  // Each run pays for a handshake and for requests, which together come to more than this stream earns.
  for (int restart = 0; restart < 40; ++restart) {
    trip->start_car(trip->car_identities.at(kNear));
    trip->run(150ms);
    trip->drops = [](const Datagram& datagram) { return datagram.path == Datagram::Path::kDirect; };
    trip->run(250ms);
    trip->drops = [](const Datagram&) { return false; };
  }
  EXPECT_GT(trip->sent[Kind::kProbeUp], 10) << "its runs should have spent some credit";
  trip->run(15s);
  lose_a_packet_of_every(60);
  EXPECT_EQ(trip->run_counting_missed(2s), 0);
}

TEST_F(Stream, ASourceUnderItsFloorIsFlaggedAndGetsNoRepairsUntilItRecovers) {
  begin();
  trip->keeps_floor = false;
  EXPECT_FALSE(trip->car(kSender).below_floor());
  trip->camera.bytes = [](FrameNumber) { return 10'000; };
  trip->run(1s);
  EXPECT_TRUE(trip->car(kSender).below_floor());
  lose_a_packet_of_every(5);
  EXPECT_GT(trip->run_counting_missed(2s), 0);
  EXPECT_EQ(trip->repairs.size(), 0);
  EXPECT_GT(trip->car(kSender).counters()[Counter::kRefusedFloor], 0);
  EXPECT_GT(trip->car(kSender).counters()[Counter::kFramesBelowFloor], 0);

  trip->camera.bytes = [](FrameNumber) { return 24'000; };
  trip->run(10s);
  EXPECT_FALSE(trip->car(kSender).below_floor());
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
}

// Frames a second, and kilobits a second.
struct Rates : TripTest, testing::WithParamInterface<std::tuple<int, int>> {};
INSTANTIATE_TEST_SUITE_P(
    , Rates, testing::Combine(testing::Values(5, 15, 60, 120), testing::Values(200, 1000, 4000, 20'000)),
    [](const auto& each) {
      return fmt::format("{}fps_{}kbps", std::get<0>(each.param), std::get<1>(each.param));
    });

TEST_P(Rates, ShowEveryWholeFrameAndRepairWhatTheBudgetAllows) {
  const auto [frames_per_s, kilobits_per_s] = GetParam();
  trip.emplace(plan_for(frames_per_s, kilobits_per_s * 125 / frames_per_s));
  trip->packet_spacing = kilobits_per_s > 1000 ? 25us : 250us;
  trip->run(2s);
  EXPECT_EQ(trip->run_counting_missed(4s), 0);
  EXPECT_EQ(trip->repairs.size(), 0);

  // Upkeep alone takes most of what 200 kbit/s earns.
  lose_a_packet_of_every(frames_per_s);
  EXPECT_LE(trip->run_counting_missed(6s), kilobits_per_s == 200 ? 2 * 6 : 0);
}

TEST_F(Stream, LossesInManyFramesRunningAreAllRepairedAtAHighFrameRate) {
  begin(plan_for(120, 20'000));
  const FrameNumber first = trip->run_to_next_frame();
  // Slow legs keep five frames waiting for their repairs at once.
  trip->extra_delay = [](const Datagram& datagram) {
    return wire::is_direct(datagram.kind()) || wire::is_backhaul(datagram.kind()) ? 0ms : 6ms;
  };
  trip->loses = [=](const wire::PacketHeader& header) {
    return header.frame - first < 12 && header.index == 1;
  };
  EXPECT_EQ(trip->run_counting_missed(500ms), 0);
}

}  // namespace
}  // namespace sidelink::test
