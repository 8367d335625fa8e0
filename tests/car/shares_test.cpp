// How large a stream's frames may be on a shared channel.
#include "car/sending/budget.h"
#include "car/sharing.h"

namespace sidelink::car {
namespace {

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

struct DetailedScene : Sharing {
  // On a full channel.
  void send_frames_of(uint16_t packets) {
    send_frames(kPlaces - 1, [=](int, double) { return packets; });
  }

  void send_frames(int others, const std::function<uint16_t(int frame, double asked)>& packets_in) {
    for (int frame = 0; frame < 300; ++frame, now += kPeriod) {
      hear_offers(1, others, Standing::kSending);
      const double bytes = channel.fair_bytes_per_s(now).value() * to_seconds(channel.period());
      channel.note_asked(static_cast<size_t>(bytes));
      channel.note_piece({.bytes = Bytes(packets_in(frame, bytes) * kPacketVideoBytes)});
      channel.note_picture(now, now);
      send_frame();
    }
  }
};

TEST_F(DetailedScene, AStreamClaimsTheSizeThatItsSmallestFramesReallyHave) {
  run(1s, [] {});
  send_frames_of(6);
  ASSERT_LT(fair_mbps(), 1.2);
  EXPECT_GT(channel.claim(now).need.load_least, 1.2 * kUsualNeed.load_least);
  send_frames_of(4);
  EXPECT_NEAR(channel.claim(now).need.load_least, kUsualNeed.load_least, 0.005);
}

TEST_F(DetailedScene, LargeKeyFramesDoNotMakeAStreamClaimAllThatItNowTakes) {
  run(1s, [] {});
  send_frames(3, [](int frame, double asked) {
    return static_cast<uint16_t>((frame % 10 == 0 ? 3 : 1) * std::lround(asked / kPacketVideoBytes));
  });
  EXPECT_GT(channel.claim(now).need.load_least, 1.05 * kUsualNeed.load_least);
  EXPECT_LT(channel.claim(now).need.load_least, 1.3 * kUsualNeed.load_least);
}

TEST_F(DetailedScene, AStreamThatDoesNotShrinkClaimsAllThatItTakesWhileThereIsRoomToo) {
  run(1s, [] {});
  send_frames(3, [](int, double) { return 10; });
  EXPECT_GT(channel.claim(now).need.load_least, 2.2 * kUsualNeed.load_least);
}

TEST_F(Sharing, ForgedVideoDoesNotKeepAStreamCountedOnceItsOffersStop) {
  hear_offers(1, 1, Standing::kSending);
  run(25s, [&] { hear_video(StreamId{1}, {}); });
  EXPECT_EQ(channel.status(now).streams, 1);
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

}  // namespace
}  // namespace sidelink::car
