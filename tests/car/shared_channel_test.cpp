// One car's side of a shared channel, among made-up neighbours.
#include "car/channel/shared_channel.h"

#include <gtest/gtest.h>

#include <functional>

#include "car/car.h"
#include "car/sending/budget.h"
#include "support/known_bug.h"
#include "wire/fleet.h"
#include "wire/joining.h"

namespace sidelink::car {
namespace {

using wire::Standing;

constexpr Duration kPeriod = 33'333us;
constexpr double kFullRate = 500'000;
constexpr StreamId kOwn{63};
constexpr wire::Need kUsualNeed{0.0926, 0.32, kPeriod};
constexpr uint32_t kPlaces = 7;

class Sharing : public testing::Test {
 protected:
  Sharing() { channel.set_source(kFullRate, true); }

  // Cars from 1 on, each with the stream of its own number.
  void hear_offers(uint32_t first, uint32_t count, Standing standing, Duration age = {},
                   const wire::Need& need = kUsualNeed) {
    for (uint32_t car = first; car < first + count; ++car)
      channel.note_offer(CarId{car}, StreamId{car}, {standing, age, need}, now, now);
  }

  void hear_video(StreamId stream, const wire::TurnMark& mark) {
    channel.overhear({.kind = wire::Kind::kVideo, .stream = stream, .mark = mark}, now);
  }

  void send_frame() {
    std::vector<Bytes> out{wire::begin_direct(wire::Kind::kVideo, kOwn)};
    ByteWriter packet(out.front());
    wire::put_packet_header(packet, {.count = 1});
    packet.put_bytes(Bytes(500));
    channel.pass(out, 0, now);
  }

  // Somebody wants the stream throughout, and it is sent whenever it may be.
  void run(Duration span, const std::function<void()>& neighbours) {
    for (const Instant until = now + span; now < until; now += kPeriod) {
      neighbours();
      channel.note_picture(now, now);
      channel.note_wanted(now);
      if (channel.has_place()) send_frame();
    }
  }

  // For how long a whole frame that is ready now waits, while `meanwhile` is called every 100 us.
  Duration wait_of_frame(const std::function<void()>& meanwhile = [] {}) {
    const Instant ready = now;
    if (!channel.hold({.capture = now - 4ms, .bytes = Bytes(5000)}, 0, now)) return {};
    for (; !channel.take_piece(now); now += 100us) meanwhile();
    return now - ready;
  }

  double fair_mbps() const { return channel.fair_bytes_per_s(now).value_or(kFullRate) * 8 / 1e6; }

  Instant now{1h};
  SharedChannel channel{{}, 1};
};

TEST_F(Sharing, ALoneStreamNeverWaitsAndIsNotNarrowed) {
  run(1s, [&] { hear_offers(1, 50, Standing::kIdle); });
  EXPECT_EQ(wait_of_frame(), 0us);
  EXPECT_EQ(channel.fair_bytes_per_s(now), std::nullopt);
  EXPECT_EQ(channel.frames_per_feedback(now), 1);
}

TEST_F(Sharing, AFrameWaitsForATurnThatHasBegunAndForOneThatIsForeseen) {
  run(1s, [&] { hear_offers(1, 1, Standing::kSending); });
  hear_video(StreamId{1}, {.elapsed = 1ms, .left = 6ms});
  const Instant heard = now;
  EXPECT_NEAR(to_ms(wait_of_frame()), 6.6, 0.2);
  // Its next frame has been ready for 3 ms, though nothing of it has been heard.
  now = heard + kPeriod + 1400us;
  EXPECT_NEAR(to_ms(wait_of_frame()), 5.2, 0.2);
  // It will be ready only after ours.
  now = heard + 2 * kPeriod - 5ms;
  EXPECT_EQ(wait_of_frame(), 0us);
}

TEST_F(Sharing, WithTurnsOffNothingWaitsButSharesStillApply) {
  SharedChannel scheduled({.turns = false}, 1);
  scheduled.set_source(kFullRate, true);
  scheduled.note_wanted(now);
  for (const uint32_t car : {1, 2, 3})
    scheduled.note_offer(CarId{car}, StreamId{car}, {Standing::kSending, {}, kUsualNeed}, now, now);
  scheduled.overhear({.kind = wire::Kind::kVideo, .stream = StreamId{1}, .mark = {.left = 6ms}}, now);
  EXPECT_FALSE(scheduled.hold({.capture = now, .bytes = Bytes(5000)}, 0, now));
  EXPECT_EQ(scheduled.next_gap(now), now);
  EXPECT_LT(scheduled.fair_bytes_per_s(now).value(), 0.6 * kFullRate);
}

TEST_F(Sharing, SharesAreEvenAndWhatOneStreamCannotUseGoesToTheOthers) {
  hear_offers(1, 1, Standing::kSending);
  EXPECT_EQ(fair_mbps(), 4);
  hear_offers(1, 5, Standing::kSending);
  const double among_six = fair_mbps();
  EXPECT_NEAR(among_six, 1.35, 0.1);
  hear_offers(1, 2, Standing::kSending, {}, {0.0325, 0.05, kPeriod});
  EXPECT_GT(fair_mbps(), 1.25 * among_six);
  hear_offers(1, 2, Standing::kSending, {}, {0.25, 0.25, kPeriod});
  EXPECT_NEAR(fair_mbps(), kSmallestFrameBytes * 8 / 1e6 / to_seconds(kPeriod), 0.001);
}

TEST_F(Sharing, StreamsThatOnlyOurReceiversOrNeighboursHearAreCounted) {
  run(1s, [&] { hear_offers(1, 1, Standing::kSending); });
  channel.note_sightings(std::array{wire::Sighting{StreamId{2}, kUsualNeed, 1ms, {.elapsed = 5ms}}}, now);
  EXPECT_EQ(channel.status(now).streams, 3);
  const double among_three = fair_mbps();
  const uint64_t theirs = wire::bit_of(kOwn) | wire::bit_of(StreamId{2}) | wire::bit_of(StreamId{9});
  channel.note_offer(CarId{1}, StreamId{1}, {Standing::kSending, {}, kUsualNeed, theirs}, now, now);
  EXPECT_NEAR(fair_mbps() / among_three, 3 / 3.6, 0.05);
}

TEST_F(Sharing, ForgedVideoCountsForNothingWithoutASignedPlace) {
  run(1s, [&] { hear_offers(1, 30, Standing::kIdle); });
  for (uint64_t stream = 1; stream < 60; ++stream) hear_video(StreamId{stream}, {.left = 30ms});
  EXPECT_EQ(channel.status(now).streams, 1);
  EXPECT_EQ(wait_of_frame(), 0us);
}

TEST_F(Sharing, ForgedMarksOfARealStreamNeverHoldAFramePastItsTime) {
  run(1s, [&] { hear_offers(1, 1, Standing::kSending); });
  SeededEntropy entropy(7);
  Duration most{};
  const auto span = [&] { return Duration(entropy.next() % static_cast<uint64_t>(most.count())); };
  const auto forge = [&] { hear_video(StreamId{1}, {span(), span(), most}); };
  Duration longest{};
  for (int frame = 0; frame < 200; ++frame, now += kPeriod) {
    hear_offers(1, 1, Standing::kSending);
    most = 1ms * (1 + frame % 38);
    forge();
    longest = std::max(longest, wait_of_frame(forge));
  }
  EXPECT_GT(longest, 10ms);
  EXPECT_LT(longest, 38ms) << "4 ms had gone, and 5,000 bytes take 3 ms";
  EXPECT_EQ(channel.fair_bytes_per_s(now), std::nullopt);
}

using KnownBugOfSharing = Sharing;
TEST_F(KnownBugOfSharing, AForgedMarkDelaysNoFrame) {
  run(1s, [&] { hear_offers(1, 1, Standing::kSending); });
  Duration longest{};
  for (int frame = 0; frame < 30; ++frame, now += kPeriod) {
    hear_offers(1, 1, Standing::kSending);
    const auto forge = [&] { hear_video(StreamId{1}, {5ms, 5ms, 15ms}); };
    forge();
    longest = std::max(longest, wait_of_frame(forge));
  }
  known_bug([&] { EXPECT_EQ(longest, 0us); });
}

TEST_F(KnownBugOfSharing, AStreamClaimsTheSizeThatItsSmallestFramesReallyHave) {
  run(1s, [] {});
  for (int frame = 0; frame < 300; ++frame, now += kPeriod) {
    hear_offers(1, kPlaces - 1, Standing::kSending);
    channel.note_picture(now, now);
    std::vector<Bytes> out;
    for (uint16_t index = 0; index < 6; ++index) {
      ByteWriter packet(out.emplace_back(wire::begin_direct(wire::Kind::kVideo, kOwn)));
      wire::put_packet_header(packet, {.index = index, .count = 6});
      packet.put_bytes(Bytes(wire::kPayloadBytesMax + wire::kTagBytes));
    }
    channel.pass(out, 0, now);
  }
  ASSERT_LT(fair_mbps(), 1.2);
  known_bug([&] { EXPECT_GT(channel.claim(now).need.load_least, 1.2 * kUsualNeed.load_least); });
}

TEST_F(KnownBugOfSharing, TheChannelIsNotCalledFullOnceAStreamHasFallenSilent) {
  for (int frame = 0; frame < 60; ++frame, now += kPeriod) {
    hear_offers(1, frame < 40 ? kPlaces : kPlaces - 1, Standing::kSending, 5s);
    if (frame < 40) hear_video(StreamId{kPlaces}, {});
  }
  run(kPeriod, [] {});
  ASSERT_LT(channel.status(now).streams, kPlaces);
  known_bug([&] { EXPECT_NE(channel.trouble(), SenderTrouble::kChannelFull); });
}

TEST_F(KnownBugOfSharing, ATriggeredCameraBetweenTwoThatAreInStepWithItIsMoved) {
  std::array<Neighbour, 2> others;
  const Turn own{now, now, now + 3ms, 3ms};
  for (size_t i = 0; i < others.size(); ++i) {
    others[i].need = kUsualNeed;
    others[i].turn = own.after(i == 0 ? 100us : -100us);
  }
  known_bug([&] { EXPECT_NE(shift_to_clear(others, own, kPeriod, now), 0us); });
}

TEST_F(Sharing, ForgedVideoDoesNotKeepAStreamCountedOnceItsOffersStop) {
  hear_offers(1, 1, Standing::kSending);
  run(25s, [&] { hear_video(StreamId{1}, {}); });
  EXPECT_EQ(channel.status(now).streams, 1);
}

TEST_F(Sharing, AStreamWaitsWhileTheChannelIsFullAndBehindThoseThatWaitedLonger) {
  run(2s, [&] { hear_offers(1, 7, Standing::kSending, 5s); });
  EXPECT_EQ(channel.trouble(), SenderTrouble::kChannelFull);
  hear_offers(7, 1, Standing::kIdle);
  run(1s, [&] {
    hear_offers(1, 6, Standing::kSending, 5s);
    hear_offers(30, 3, Standing::kWaiting, 20s);
  });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  run(300ms, [&] { hear_offers(1, 6, Standing::kSending, 5s); });
  EXPECT_EQ(channel.standing(), Standing::kSending) << "the others did not take the place";
}

TEST_F(Sharing, APlaceIsFreeAtOnceWhenItsStreamYieldsThoughOthersStillNameThatStream) {
  const auto others = [&] {
    const wire::Claim claim{Standing::kSending, 5s, kUsualNeed, wire::bit_of(StreamId{7})};
    for (uint32_t car = 1; car <= 6; ++car) channel.note_offer(CarId{car}, StreamId{car}, claim, now, now);
  };
  run(2s, [&] {
    others();
    hear_offers(7, 1, Standing::kYielding, 30s);
  });
  ASSERT_EQ(channel.standing(), Standing::kWaiting);
  channel.note_offer(CarId{7}, StreamId{40}, {Standing::kWaiting, {}, kUsualNeed}, now, now);
  run(150ms, others);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AStreamThatOthersNameBeforeItsFirstFrameDoesNotCountItselfTwice) {
  channel.note_picture(now, now);
  channel.note_wanted(now);
  channel.note_offered(kOwn);
  hear_offers(1, 6, Standing::kSending);
  channel.note_offer(CarId{1}, StreamId{1}, {Standing::kSending, {}, kUsualNeed, wire::bit_of(kOwn)}, now,
                     now);
  now += kPeriod;
  channel.note_picture(now, now);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, RoomThatWasOnlyAStallOrDeafnessAdmitsNoStream) {
  const auto full = [&] { hear_offers(1, 7, Standing::kSending, 5s); };
  run(2s, full);
  now += 4s;
  channel.note_picture(now, now);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  now += 200ms;
  channel.note_picture(now, now);
  ASSERT_EQ(channel.standing(), Standing::kSending);
  run(kPeriod, full);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  EXPECT_GT(channel.claim(now).age, 6s) << "it keeps its place in the queue";
}

TEST_F(Sharing, AStreamThatFallsSilentKeepsItsPlaceForAsLongAsABurstLasts) {
  run(2s, [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); });
  const auto others = [&] { hear_offers(1, kPlaces - 1, Standing::kSending, 5s); };
  run(3900ms, others);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  run(300ms, others);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, OnAnOverfullChannelTheOldestStreamYieldsThoughNobodyWaits) {
  run(1s, [] {});
  run(30s, [&] { hear_offers(1, 8, Standing::kSending); });
  EXPECT_EQ(channel.standing(), Standing::kYielding);
}

TEST_F(Sharing, AStreamThatIsHeardToEndStopsCountingUnlessItGoesOn) {
  Bytes notice = wire::begin_direct(wire::Kind::kNotice, StreamId{1}, CarId{2});
  ByteWriter out(notice);
  wire::put_notice(out, {.ended = true});
  out.put_bytes(Bytes(wire::kTagBytes));
  hear_offers(1, 1, Standing::kSending);
  channel.overhear(wire::parse_direct(notice).value(), now += 1ms);
  EXPECT_EQ(channel.status(now).streams, 0);
  now += kPeriod;
  hear_video(StreamId{1}, {});
  EXPECT_EQ(channel.status(now).streams, 1);
}

TEST_F(Sharing, AStreamThatCannotNarrowWaitsWhileEveryPlaceIsTaken) {
  channel.set_source(kFullRate, false);
  run(10s, [&] { hear_offers(1, kPlaces, Standing::kSending); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, AStreamThatCannotNarrowDoesNotOverfillTheChannel) {
  channel.set_source(kFullRate, false);
  run(1s, [&] { hear_offers(1, 2, Standing::kSending, 5s, {0.32, 0.32, kPeriod}); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, AStreamThatIsPassedThroughWaitsOnlyIfItsRealFramesHaveNoRoom) {
  channel.set_source(0, false);
  channel.expect_bytes_per_s(kFullRate);
  for (const auto& [bytes, standing] : {std::pair{16'000, Standing::kWaiting}, {4'000, Standing::kSending}}) {
    run(10s, [&, size = bytes] {
      hear_offers(1, 5, Standing::kSending, 5s);
      channel.note_piece({.bytes = Bytes(size)});
    });
    EXPECT_EQ(channel.standing(), standing);
  }
}

TEST_F(Sharing, AStreamThatCannotNarrowTakesTheLastRoomButYieldsToOneThatWaits) {
  channel.set_source(kFullRate, false);
  const auto full = [&] { hear_offers(1, 4, Standing::kSending); };
  run(kPeriod, [&] { hear_offers(1, 4, Standing::kSending, 5s); });
  run(40s, full);
  EXPECT_EQ(channel.claim(now).standing, Standing::kSending);
  EXPECT_GE(channel.claim(now).age, 40s);
  EXPECT_EQ(channel.fair_bytes_per_s(now), std::nullopt);
  bool yielded = false;
  run(8s, [&] {
    full();
    hear_offers(30, 1, Standing::kWaiting);
    yielded = yielded || channel.standing() == Standing::kWaiting;
  });
  EXPECT_TRUE(yielded);
  run(10s, [&] { hear_offers(1, 8, Standing::kSending); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  hear_offers(1, 8, Standing::kIdle);
  run(200ms, [] {});
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AStreamWhoseUsualFramesAreTheSmallestWaitsToo) {
  channel.set_source(125'000, true);
  run(2s, [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

// The place is free for a moment only, and the stream that has waited for it offers twice a second.
TEST_F(Sharing, ACarThatHasJustStartedDoesNotJumpTheQueue) {
  for (const bool narrows : {false, true}) {
    SharedChannel fresh({}, 1);
    fresh.set_source(kFullRate, narrows);
    fresh.note_listening(now);
    const Instant began = now;
    for (; now < began + 1s; now += kPeriod) {
      fresh.note_picture(now, now);
      fresh.note_wanted(now);
      for (uint32_t car = 1; car < kPlaces; ++car)
        fresh.note_offer(CarId{car}, StreamId{car}, {Standing::kSending, 10s, kUsualNeed}, now, now);
      if (now > began + 450ms)
        fresh.note_offer(CarId{30}, StreamId{30}, {Standing::kWaiting, 9s, kUsualNeed}, now, now);
      EXPECT_FALSE(fresh.has_place()) << narrows;
    }
  }
}

TEST_F(Sharing, AStreamKeepsItsTurnInTheQueueThoughItsViewerIsNotHeardForAWhile) {
  const auto full = [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); };
  const Instant began = now;
  run(2s, full);
  for (const Instant until = now + 13s; now < until; now += kPeriod) {
    full();
    channel.note_picture(now, now);
  }
  EXPECT_EQ(channel.standing(), Standing::kIdle);
  run(1s, full);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  EXPECT_EQ(channel.claim(now).age, now - began);
}

TEST_F(Sharing, OneNeighbourWithAFastCameraDoesNotMakeTheChannelFull) {
  constexpr wire::Need kFast{0.173, 0.35, kPeriod / 2};
  const uint64_t named = wire::bit_of(StreamId{1}) | wire::bit_of(StreamId{2}) | wire::bit_of(StreamId{3});
  run(1s, [&] {
    hear_offers(1, 3, Standing::kSending, 5s);
    channel.note_offer(CarId{4}, StreamId{4}, {Standing::kSending, 5s, kFast, named}, now, now);
  });
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, OfStreamsThatBeganToWaitTogetherTheLowerNameGoesFirst) {
  channel.note_offered(kOwn);
  const auto crowd = [&](uint32_t streams) {
    hear_offers(1, streams, Standing::kSending, 5s);
    hear_offers(30, 1, Standing::kWaiting);
  };
  run(kPeriod, [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); });
  run(2s, [&] { crowd(kPlaces); });
  hear_offers(kPlaces, 1, Standing::kIdle);
  run(900ms, [&] { crowd(kPlaces - 1); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, TheOldestStreamYieldsAfterItsTenureAndAWarning) {
  run(1s, [] {});
  const auto crowd = [&] {
    hear_offers(1, 6, Standing::kSending);
    hear_offers(30, 1, Standing::kWaiting);
  };
  run(28800ms, crowd);
  EXPECT_EQ(channel.trouble(), SenderTrouble::kNone);
  run(400ms, crowd);
  EXPECT_EQ(channel.trouble(), SenderTrouble::kYielding);
  run(4700ms, crowd);
  EXPECT_TRUE(channel.has_place());
  run(500ms, crowd);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, NoStreamYieldsInPlaceOfAnOlderOneOrOnceNobodyWaits) {
  run(1s, [] {});
  run(40s, [&] {
    hear_offers(1, 5, Standing::kSending);
    hear_offers(6, 1, Standing::kYielding, 2min);
    hear_offers(30, 1, Standing::kWaiting);
  });
  EXPECT_EQ(channel.standing(), Standing::kSending);
  run(1s, [&] {
    hear_offers(1, 6, Standing::kSending);
    hear_offers(30, 2, Standing::kWaiting);
  });
  EXPECT_EQ(channel.standing(), Standing::kYielding);
  run(10s, [&] { hear_offers(1, 6, Standing::kSending); });
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AStreamYieldsInPlaceOfAnOlderOneThatDoesNotHearWhoWaits) {
  const auto others = [&] {
    hear_offers(1, 1, Standing::kSending, 2min);
    hear_offers(2, kPlaces - 2, Standing::kSending, 1s);
  };
  run(1500ms, [] {});
  run(31s, others);
  const auto line = [&] {
    others();
    hear_offers(30, 1, Standing::kWaiting);
  };
  run(1s, line);
  EXPECT_EQ(channel.standing(), Standing::kSending);
  run(1s, line);
  EXPECT_EQ(channel.standing(), Standing::kYielding);
  run(5500ms, line);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, NoStreamTakesThePlaceThatAnOverdueOneNeedsThoughThereIsRoomWhereItStands) {
  uint64_t named = 0;
  for (uint64_t stream = 1; stream <= kPlaces; ++stream) named |= wire::bit_of(StreamId{stream});
  const auto overdue = [&] {
    channel.note_offer(CarId{30}, StreamId{30}, {Standing::kWaiting, 20s, kUsualNeed, named}, now, now);
  };
  run(30s, overdue);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  named = 1;
  run(200ms, overdue);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AnEmptyChannelIsLeftToAnOverdueStreamThatNeedsAllOfIt) {
  run(1s, [&] { hear_offers(30, 1, Standing::kWaiting, 20s, {0.62, 0.62, kPeriod}); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, AnOverdueStreamDoesNotWaitForOneThatIsTooFarToHearIt) {
  int pictures = 0;
  const auto edge = [&](bool far_offer_heard) {
    hear_offers(1, far_offer_heard ? kPlaces : kPlaces - 1, Standing::kSending, 5s);
    if (++pictures % 4 == 0) hear_video(StreamId{kPlaces}, {});
  };
  for (int round = 0; round < 2; ++round) {
    run(kPeriod, [&] { edge(true); });
    run(9s, [&] { edge(false); });
    EXPECT_EQ(channel.standing(), round == 0 ? Standing::kWaiting : Standing::kSending);
  }
}

TEST_F(Sharing, ACarThatHasJustStartedListensForThreePicturesAndHeedsVideoWhoseOffersItLacks) {
  channel.note_listening(now);
  const auto videos = [&] {
    for (uint64_t stream = 1; stream <= kPlaces; ++stream) hear_video(StreamId{stream}, {});
  };
  run(kPeriod, [] {});
  EXPECT_EQ(channel.standing(), Standing::kIdle);
  run(2s, videos);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  run(1200ms, videos);
  EXPECT_EQ(channel.standing(), Standing::kSending) << "that video may be forged";

  SharedChannel alone({}, 1);
  alone.set_source(kFullRate, true);
  alone.note_listening(now);
  alone.note_wanted(now + 3 * kPeriod);
  EXPECT_TRUE(alone.has_place());
}

TEST_F(Sharing, AStreamThatIsKnownOnlyByReportDoesNotHoldUpTheLastPlace) {
  const auto crowd = [&] {
    hear_offers(1, kPlaces - 2, Standing::kSending, 10s);
    channel.note_sightings(std::array{wire::Sighting{StreamId{40}, kUsualNeed, 1ms, {.elapsed = 5ms}}}, now);
  };
  run(1s, crowd);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AMessageWaitsForAGapButNoLongerThanItMay) {
  hear_offers(1, 6, Standing::kSending);
  hear_video(StreamId{2}, {.left = 3ms});
  GapWait wait;
  wait.begin(now, kUrgentWaitMax);
  EXPECT_FALSE(channel.gap_has_come(wait, now));
  EXPECT_GT(wait.at, now + 2ms);
  EXPECT_TRUE(channel.gap_has_come(wait, now = wait.at));
  EXPECT_FALSE(wait.is_begun());

  hear_video(StreamId{3}, {.left = 20ms});
  wait.begin(now, kUrgentWaitMax);
  EXPECT_FALSE(channel.gap_has_come(wait, now));
  EXPECT_EQ(wait.at, now + kUrgentWaitMax);
}

TEST_F(Sharing, ADatagramThatIsKeptForAGapHasNoCopies) {
  EXPECT_FALSE(channel.keep_for_gap(Bytes{1}, kRoutineWaitMax, now));
  hear_offers(1, 2, Standing::kSending);
  hear_video(StreamId{2}, {.left = 3ms});
  for (const uint8_t byte : {1, 1, 2}) EXPECT_TRUE(channel.keep_for_gap(Bytes{byte}, kRoutineWaitMax, now));
  std::vector<Bytes> sent;
  channel.pass(sent, 0, now);
  EXPECT_TRUE(sent.empty());
  channel.pass(sent, 0, channel.next_wakeup());
  EXPECT_EQ(sent, (std::vector{Bytes{1}, Bytes{2}}));
}

TEST_F(Sharing, AStormOfLesserRequestsIsRationedAndLeavesRoomForACheapOneEvery200Ms) {
  Ration ration;
  int lesser = 0;
  for (int ms = 1; ms <= 2000; ++ms, now += 1ms) {
    hear_offers(1, kPlaces, Standing::kSending);
    lesser += channel.admits(Sort::kLesserRequest, ration, now) ? 1 : 0;
    if (ms % 200 == 0) {
      EXPECT_TRUE(channel.admits(Sort::kRequest, ration, now)) << ms;
    }
  }
  EXPECT_LT(lesser, 15);
  EXPECT_GT(channel.status(now).datagrams_dropped, 1900);
}

TEST_F(Sharing, FeedbackInABurstIsRationedAndNotKeptForLater) {
  hear_offers(1, kPlaces, Standing::kSending);
  hear_video(StreamId{2}, {.left = 3ms});
  Ration ration;
  int sent = 0;
  for (int tries = 0; tries < 20; ++tries) sent += channel.admits(Sort::kFeedback, ration, now) ? 1 : 0;
  EXPECT_EQ(sent, 6);
  EXPECT_EQ(channel.status(now).datagrams_dropped, 14);
  EXPECT_EQ(channel.next_wakeup(), kNever);
}

TEST_F(Sharing, OnlyAtVoicePriorityDoesARequestGoIntoALongTurn) {
  for (const bool priority : {true, false}) {
    SharedChannel other({.priority = priority}, 1);
    other.note_offer(CarId{1}, StreamId{1}, {Standing::kSending, {}, kUsualNeed}, now, now);
    other.overhear({.kind = wire::Kind::kVideo, .stream = StreamId{1}, .mark = {.left = 8ms}}, now);
    EXPECT_EQ(other.request_wait_max(now), priority ? 0us : kUrgentWaitMax);
    EXPECT_EQ(other.request_wait_max(now + 6ms), kUrgentWaitMax);
  }
}

TEST_F(Sharing, AStreamLeavesRoomForRepairsOnlyAmongOthersAndWhileItsFramesAreDamaged) {
  FrameNumber frame = 0;
  const auto damage = [&] {
    if (++frame % 5 == 0) channel.note_damage(frame);
  };
  const auto company = [&] { hear_offers(1, 1, Standing::kSending); };
  channel.set_source(2 * kFullRate, true);
  run(3s, damage);
  EXPECT_EQ(channel.fair_bytes_per_s(now), std::nullopt);
  channel.set_source(kFullRate, true);
  run(3s, [&] {
    damage();
    company();
  });
  EXPECT_NEAR(fair_mbps(), 3.2, 0.1);
  run(20s, company);
  EXPECT_EQ(fair_mbps(), 4);
}

TEST_F(Sharing, ARumourNarrowsOnlyAStreamWhoseFramesAreDamaged) {
  Bytes feedback = wire::begin_direct(wire::Kind::kFeedback, StreamId{1}, CarId{2});
  ByteWriter out(feedback);
  wire::Feedback said;
  for (uint64_t stream = 2; stream < 6; ++stream)
    said.sightings.push_back({StreamId{stream}, kUsualNeed, 1ms});
  wire::put_feedback(out, said);
  out.put_bytes(Bytes(wire::kTagBytes));
  run(2s, [&] { channel.overhear(wire::parse_direct(feedback).value(), now); });
  EXPECT_EQ(fair_mbps(), 4);
  for (FrameNumber frame = 1; frame <= 7; ++frame) channel.note_damage(frame);
  EXPECT_LT(fair_mbps(), 2);
}

TEST_F(Sharing, ATriggeredCameraIsMovedClearOfItsNeighbourAndThenLeftAlone) {
  Instant theirs = now;
  Duration moved{};
  for (now += 4ms; moved < 10ms && theirs < Instant{1h + 5s}; theirs += kPeriod) {
    const Instant own = std::exchange(now, theirs + 1ms);
    hear_offers(1, 1, Standing::kSending);
    hear_video(StreamId{1}, {.elapsed = 400us, .left = 7600us});
    now = own;
    run(kPeriod, [] {});
    const Duration shift = channel.capture_shift(own);
    EXPECT_LE(std::chrono::abs(shift), 200us);
    now += shift;
    moved += shift;
  }
  EXPECT_NEAR(to_ms(moved), 6.5, 0.6) << "their turn ends 4 ms after ours was ready";
}

TEST_F(Sharing, ALoneStreamIsOnlyMindedIfItsPacketsWaitForAccess) {
  EXPECT_TRUE(channel.could_collide(700us, now));
  EXPECT_FALSE(channel.could_collide(420us, now));
  EXPECT_FALSE(SharedChannel({.turns = false}, 1).could_collide(700us, now));
  hear_offers(1, 2, Standing::kSending);
  EXPECT_TRUE(channel.could_collide(420us, now));
}

TEST(Narrowing, WaitsForTheWindowsThatCountedOnMore) {
  constexpr double kFloor = 125'000;
  constexpr double kFair = 35'000;
  Budget budget(0.08, kFloor);
  budget.set_upkeep(500, 3000);
  Instant now{1h};
  for (int frame = 0; frame < 600; ++frame, now += kPeriod) budget.on_frame(now, 16'667, now);
  const int64_t spent = budget.available(now);
  budget.spend(spent);
  double streamed = 0;
  double rate = 0;
  for (int frame = 0; frame < 330; ++frame, now += kPeriod) {
    rate = budget.narrow_to(kFair, now).value_or(kFullRate);
    EXPECT_GE(rate, frame == 0 ? 0.95 * kFloor : kFair);
    if (frame < 300) streamed += rate * to_seconds(kPeriod);
    budget.on_frame(now, static_cast<size_t>(rate * to_seconds(kPeriod)), now, true);
  }
  EXPECT_LT(static_cast<double>(spent), 0.08 * streamed);
  EXPECT_EQ(rate, kFair);
  EXPECT_LT(static_cast<double>(budget.available(now)), 0.08 * kFair * 10);
}

TEST(Offers, ThatWereRecordedInEarlierRunsAreEachBelievedOnce) {
  SeededEntropy entropy(1);
  const wire::Fleet fleet(entropy);
  const wire::Identity sender = fleet.issue(wire::Role::kCar, 1, entropy);
  Instant now{1h};
  Car car({.identity = fleet.issue(wire::Role::kCar, 2, entropy),
           .city = std::make_shared<const wire::City>(wire::City{.trust = fleet.trust()})},
          entropy, WallTime{1'800'000'000s}, now);
  const auto hear = [&](uint64_t run, uint32_t number) {
    const wire::Offer offer{.stream = StreamId{run}, .writer = WriterId{run}, .number = number};
    car.on_direct(wire::sign_offer(offer, sender), now, now);
  };
  constexpr uint64_t kPresentRun = 100;
  for (uint32_t second = 0; second < 30; ++second, now += 1s) {
    hear(kPresentRun, second);
    for (uint64_t run = 1; run <= 20; ++run) hear(run, 7);
    if (second > 6) {
      EXPECT_EQ(car.offers(now).at(0).stream, StreamId{kPresentRun}) << second;
    }
  }
}

TEST(Offers, ThatOnlyBringAPositionAreCheckedAtABoundedRateUnlessTheirCarIsWatched) {
  SeededEntropy entropy(1);
  const wire::Fleet fleet(entropy);
  std::vector<wire::Identity> identities;
  for (uint32_t id = 0; id <= 100; ++id) identities.push_back(fleet.issue(wire::Role::kCar, id, entropy));
  Instant now{1h};
  Car car({.identity = identities[0],
           .city = std::make_shared<const wire::City>(wire::City{.trust = fleet.trust()})},
          entropy, WallTime{1'800'000'000s}, now);
  ASSERT_TRUE(car.watch(CarId{1}, now));
  for (uint32_t round = 1; round <= 16; ++round) {
    for (uint32_t id = 1; id <= 100; ++id, now += 1250us) {
      const wire::Offer offer{.stream = StreamId{id},
                              .number = round,
                              .full = id == 2 && round == 16,
                              .pose = Pose{50, round * 1.0}};
      car.on_direct(wire::sign_offer(offer, identities[id]), now, now);
    }
  }
  EXPECT_LT(car.counters()[Counter::kOffersChecked], 550) << "of 1,600 in 2 s";
  const std::vector<HeardOffer> heard = car.offers(now);
  ASSERT_EQ(heard.size(), 100);
  EXPECT_NEAR(heard[0].pose.value().longitude, 16, 1e-6);
  EXPECT_TRUE(heard[1].full);
  for (const HeardOffer& offer : heard) EXPECT_LT(now - offer.pose.value().at, 800ms);
}

}  // namespace
}  // namespace sidelink::car
