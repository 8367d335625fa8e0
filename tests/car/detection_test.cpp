// What a receiver takes for loss, and what it does not. These are faults that users of other systems for
// repairing video have met.
#include <numeric>

#include "base/random.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

bool is_original(const Datagram& datagram, FrameNumber frame, uint16_t index) {
  return datagram.kind() == Kind::kVideo && packet_in(datagram)->frame == frame &&
         packet_in(datagram)->index == index;
}

struct Detection : HandoffTest {
  // Packets `first` to `last` of one frame are lost for both receivers.
  void expect_rescue(uint16_t first, uint16_t last) {
    begin();
    const FrameNumber frame = hand_off();
    const Instant capture = trip->next_capture();
    lose(frame, first, last);
    EXPECT_EQ(trip->run_counting_missed(500ms), 0);
    std::vector<uint16_t> lost(last - first + 1);
    std::iota(lost.begin(), lost.end(), first);
    for (const CarId car : {kNear, kFar}) {
      EXPECT_THAT(trip->frames_asked(car), ElementsAre(frame));
      EXPECT_TRUE(trip->frames_asked(car, capture + 33ms).empty())
          << "still asking when the next frame is due";
      EXPECT_EQ(trip->packets_repaired(car, frame), lost);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, Detection, HandoffTest::all(), HandoffTest::name);

TEST_P(Detection, AGapIsRepaired) { expect_rescue(7, 9); }
TEST_P(Detection, TheFirstPacketIsRepaired) { expect_rescue(0, 0); }
TEST_P(Detection, TheLastPacketIsAskedForBeforeTheNextFrame) { expect_rescue(kPackets - 1, kPackets - 1); }
TEST_P(Detection, TheLastTwoAreAskedForBeforeTheNextFrame) { expect_rescue(kPackets - 2, kPackets - 1); }
TEST_P(Detection, AWholeFrameIsAskedForBeforeTheNextFrame) { expect_rescue(0, kPackets - 1); }

TEST_P(Detection, TheFinalFrameIsRescuedWhenTheCameraFallsSilent) {
  begin();
  const FrameNumber frame = hand_off();
  lose(frame, kPackets - 1, kPackets - 1);
  trip->run(1ms);
  trip->camera.on = false;
  trip->run(1s);
  for (const CarId car : {kNear, kFar}) EXPECT_THAT(trip->missed(car, frame, frame + 1), IsEmpty());
}

TEST_P(Detection, RepairsThatBeatEveryOriginalShowTheFrameOnce) {
  begin();
  const FrameNumber frame = hand_off();
  trip->extra_delay = [&](const Datagram& datagram) {
    return datagram.kind() == Kind::kVideo && packet_in(datagram)->frame == frame ? 40ms : 0ms;
  };
  EXPECT_EQ(trip->run_counting_missed(500ms), 0);
  for (const CarId car : {kNear, kFar}) {
    EXPECT_EQ(trip->packets_repaired(car, frame).size(), kPackets);
    EXPECT_THAT(trip->frames_asked(car), ElementsAre(frame));
    EXPECT_EQ(std::ranges::count(trip->outcome().frames.at(car), frame), 1);
  }
}

TEST_P(Detection, AnOriginalAfterItsRepairChangesNothing) {
  begin();
  const FrameNumber frame = hand_off();
  trip->extra_delay = [&](const Datagram& datagram) { return is_original(datagram, frame, 4) ? 45ms : 0ms; };
  EXPECT_EQ(trip->run_counting_missed(500ms), 0);
  for (const CarId car : {kNear, kFar}) {
    EXPECT_THAT(trip->packets_repaired(car, frame), ElementsAre(4));
    EXPECT_THAT(trip->frames_asked(car), ElementsAre(frame));
    EXPECT_EQ(std::ranges::count(trip->outcome().frames.at(car), frame), 1);
  }
}

TEST_P(Detection, ALinkThatOftenHoldsUpAFramesEndIsSoonNotAskedToRepeatIt) {
  begin();
  hand_off();
  trip->extra_delay = [&](const Datagram& datagram) {
    if (datagram.kind() != Kind::kVideo) return 0ms;
    return packet_in(datagram)->frame % 4 == 0 && packet_in(datagram)->index >= kPackets - 5 ? 6ms : 0ms;
  };
  trip->run(1s);
  const Instant learnt = trip->next_capture();
  EXPECT_EQ(trip->run_counting_missed(3s), 0);
  EXPECT_THAT(trip->frames_asked(kNear, learnt), IsEmpty());
}

TEST_P(Detection, AnOutageOfFiveSecondsAsksForNothingExpired) {
  begin();
  const StreamId stream = trip->car(kSender).own_stream().value();
  hand_off();
  trip->drops = [](const Datagram& datagram) { return datagram.path == Datagram::Path::kDirect; };
  trip->run(5s);
  trip->drops = [](const Datagram&) { return false; };
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
  ASSERT_THAT(trip->asked, testing::Not(IsEmpty()));
  for (const Trip::Asked& each : trip->asked)
    ASSERT_LT(each.at, trip->capture_of(stream, each.request.frame) + kFrameDeadline) << each.request.frame;
}

TEST_P(Detection, AJumpInTheNumberingAsksForNothingThatItSkipped) {
  begin();
  hand_off();
  trip->camera.next += 30'000;
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
  EXPECT_THAT(trip->asked, IsEmpty());
  lose_a_packet_of_every(5);
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
}

struct Quiet : TripTest {};

TEST_F(Quiet, TheFinalFrameIsRescuedWhenTheStreamIsStopped) {
  begin();
  const FrameNumber frame = trip->run_to_next_frame();
  lose(frame, kPackets - 1, kPackets - 1);
  trip->run(1ms);
  trip->car(kSender).stop_streaming(trip->now());
  trip->run(1s);
  for (const CarId car : {kNear, kFar}) EXPECT_THAT(trip->missed(car, frame, frame + 1), IsEmpty());
  for (const CarId car : {kSender, kNear, kFar}) EXPECT_TRUE(trip->car(car).closed());
}

TEST_F(Quiet, OneSwapAfterAMinuteInOrderIsNotLoss) {
  begin();
  trip->run(1min);
  const FrameNumber frame = trip->run_to_next_frame();
  std::optional<Datagram> overtaken;
  trip->hears = [&](CarId car, const Datagram& datagram) {
    if (car != kNear || overtaken || !is_original(datagram, frame, 4)) return true;
    overtaken = datagram;
    return false;
  };
  trip->before_delivery = [&](const Datagram& datagram) {
    if (is_original(datagram, frame, 6)) trip->inject(overtaken.value());
  };
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
  EXPECT_EQ(trip->repairs.size(), 0);
  EXPECT_THAT(trip->frames_asked(kNear), testing::IsSubsetOf({frame}));
  EXPECT_THAT(trip->frames_asked(kFar), IsEmpty());
}

// One packet in fifty is held up before it is broadcast, and one frame in ten loses another.
TEST_F(Quiet, ReorderingThatAllReceiversShareIsSoonNotRepaired) {
  begin();
  trip->add_car(CarId{4}, kSender, SiteId{0});
  trip->extra_delay = [](const Datagram& datagram) {
    if (datagram.kind() != Kind::kVideo) return 0us;
    const uint64_t lot = mix(uint64_t{packet_in(datagram)->frame} << 16 | packet_in(datagram)->index);
    return lot % 50 == 0 ? Duration(lot / 50 % 2000) : 0us;
  };
  const auto is_lost = [](FrameNumber frame, uint16_t index) { return frame % 10 == 0 && index == 3; };
  trip->loses = [=](const wire::PacketHeader& packet) { return is_lost(packet.frame, packet.index); };
  trip->run(5s);
  const Instant learnt = trip->now();
  EXPECT_EQ(trip->run_counting_missed(15s), 0);
  const auto needless = [&](const Trip::Repair& repair) {
    return repair.at > learnt && !is_lost(repair.frame, repair.index);
  };
  EXPECT_LE(std::ranges::count_if(trip->repairs, needless), 15);
}

// A doubt that every receiver shares counts as a loss, so this costs one packet and no more.
TEST_F(Quiet, ASwapThatEveryReceiverSeesCostsAtMostThatPacket) {
  begin();
  trip->run(1min);
  const FrameNumber frame = trip->run_to_next_frame();
  trip->extra_delay = [&](const Datagram& datagram) {
    return is_original(datagram, frame, 4) ? 2 * trip->packet_spacing : 0us;
  };
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
  EXPECT_LE(trip->sent[Kind::kUpload], 1);
  for (const CarId car : {kNear, kFar}) {
    EXPECT_THAT(trip->frames_asked(car), testing::IsSubsetOf({frame}));
    EXPECT_THAT(trip->packets_repaired(car, frame), testing::IsSubsetOf({4}));
  }
}

struct Jitter : TripTest, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, Jitter, testing::Values(0, 1, 2, 5),
                         testing::PrintToStringParamName());

TEST_P(Jitter, WithoutLossCostsNextToNoRepairs) {
  trip.emplace();
  // Each receiver has a link of its own, and only one can here.
  trip->car(kFar).unwatch(kSender, trip->now());
  trip->extra_delay = [&](const Datagram& datagram) {
    return datagram.path == Datagram::Path::kDirect ? Duration{trip->entropy.next() % (1000 * GetParam() + 1)}
                                                    : 0us;
  };
  trip->run(1s);
  EXPECT_EQ(trip->run_counting_missed(20s, {kNear}), 0);
  EXPECT_LE(trip->repairs.size(), trip->sent[Kind::kVideo] / 1000);
}

struct Backlog : TripTest, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, Backlog, testing::Values(5, 10, 20),
                         testing::PrintToStringParamName());

TEST_P(Backlog, IsNeverTakenForLoss) {
  begin();
  const FrameNumber first = trip->camera.next;
  for (Duration phase = 0ms; phase < 33ms; phase += 500us) {
    trip->run_to_next_frame();
    trip->run(phase);
    trip->machine(kNear).paused = true;
    trip->run(GetParam() * 1ms);
    trip->machine(kNear).paused = false;
    trip->run(40ms);
  }
  EXPECT_THAT(trip->frames_asked(kNear), IsEmpty());
  EXPECT_THAT(trip->missed(kNear, first, trip->camera.next - 1), IsEmpty());
}

struct Rhythm : TripTest {
  // A request that is sent before its frame is captured, or for one that never is, asks for nothing.
  size_t frames_imagined() const { return trip->frames_asked(kNear).size(); }

  void begin_with(const std::function<Duration()>& period) {
    Plan plan = Trip::plan();
    plan.camera.period = period;
    plan.camera.floor_bytes_per_s /= 2;
    begin(plan);
  }
};

TEST_F(Rhythm, TwentyFiveFramesASecondAskForNothing) {
  begin_with([] { return 40ms; });
  EXPECT_EQ(trip->run_counting_missed(10s), 0);
  EXPECT_EQ(frames_imagined(), 0);
}

TEST_F(Rhythm, TheBroadcastRateAsksForNothing) {
  begin_with([] { return from_seconds(1 / 29.97); });
  EXPECT_EQ(trip->run_counting_missed(10s), 0);
  EXPECT_EQ(frames_imagined(), 0);
}

TEST_F(Rhythm, AnUnevenCameraDrawsFewRequestsAndNoRepairs) {
  begin_with([entropy = SeededEntropy(7)]() mutable { return 23ms + Duration{entropy.next() % 20'000}; });
  EXPECT_EQ(trip->run_counting_missed(10s), 0);
  EXPECT_LE(frames_imagined(), trip->camera.next / 50);
  EXPECT_EQ(trip->repairs.size(), 0);
}

TEST_F(Rhythm, EachStallDrawsOneRequestAndNoRepairs) {
  begin_with([count = 0]() mutable { return ++count % 30 == 0 ? 180ms : 33ms; });
  EXPECT_EQ(trip->run_counting_missed(10s), 0);
  EXPECT_LE(frames_imagined(), trip->camera.next / 30);
  EXPECT_EQ(trip->repairs.size(), 0);
}

TEST_F(Rhythm, AFrameThatIsOnlyLateIsNotRepaired) {
  for (Duration late = 2ms; late < 30ms; late += 1ms) {
    begin_with([=, count = 0]() mutable { return ++count == 130 ? 33ms + late : 33ms; });
    EXPECT_EQ(trip->run_counting_missed(1s), 0);
    EXPECT_EQ(trip->repairs.size(), 0) << to_ms(late);
  }
}

TEST_F(Rhythm, ACameraThatHalvesItsRateIsLearntWithinASecond) {
  begin_with([count = 0]() mutable { return ++count < 150 ? 33ms : 66ms; });
  trip->run(2s);
  const Instant learnt = trip->now();
  EXPECT_EQ(trip->run_counting_missed(5s), 0);
  EXPECT_THAT(trip->frames_asked(kNear, learnt), IsEmpty());
  EXPECT_EQ(trip->repairs.size(), 0);
}

TEST_F(Rhythm, AWholeFrameIsRescuedSoonAfterTheCameraDoublesItsRate) {
  begin_with([count = 0]() mutable { return ++count < 75 ? 66ms : 33ms; });
  trip->run(2s);
  lose(trip->run_to_next_frame(), 0, kPackets - 1);
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
}

TEST_F(Rhythm, ACameraThatStopsDrawsFewRequests) {
  begin();
  trip->camera.on = false;
  trip->run(5s);
  EXPECT_LE(frames_imagined(), 2);
  EXPECT_EQ(trip->repairs.size(), 0);
  for (const CarId car : {kSender, kNear, kFar}) EXPECT_TRUE(trip->car(car).closed());
}

}  // namespace
}  // namespace sidelink::test
