// The emulator's count of a channel's places, by which the checker judges waits.
#include "lab/world/census.h"

#include <gtest/gtest.h>

#include "lab/link/contention.h"

namespace sidelink::lab {
namespace {

// The places that a car has, if it claims that its smallest frames would fill the channel.
uint32_t places_of(const Group& group, double budget_share) {
  const Propagation propagation(group, 2, Dice(1));
  Census census(group, propagation, budget_share);
  wire::Claim claim;
  claim.need.load_least = 1;
  census.note_claim(0, claim);
  return census.places_around(0, {}).places;
}

TEST(Census, AStreamOfFixedSizeHasPlacesTooSoThatItCannotStarveUnseen) {
  Group group;
  group.video.adaptive = false;
  EXPECT_EQ(places_of(group, 0.08), 2);
}

TEST(Census, AStreamThatHasEndedWithinASlotTakesNoPlaceButOneThatItsRadioHoldsBackDoes) {
  Group group;
  group.video.adaptive = false;
  const Propagation propagation(group, 2, Dice(1));
  Census census(group, propagation, 0.08);
  Instant now{};
  for (; now < Instant{1s}; now += record::kCrowdSlot) {
    census.next_slot();
    census.note_video_queued(1, now);
    census.note_video(1, 1200);
    census.note_video_heard(1, 0);
  }
  EXPECT_EQ(census.places_around(0, now - 50ms).streams_heard, 1);
  EXPECT_EQ(census.places_around(0, now - 49ms).streams_heard, 0);
  census.note_video_queued(1, now - 100ms);
  EXPECT_EQ(census.places_around(0, now - 49ms).streams_heard, 1);
}

TEST(Census, AStreamThatIsFarAwayTakesAPlaceOnlyIfItIsHeard) {
  Group group;
  group.video.adaptive = false;
  group.direct.channel_share = 0.12;
  group.road_spacing_m = 1200;
  const Propagation propagation(group, 4, Dice(1));
  uint32_t far = 0;
  while (far < propagation.cars() && propagation.distance_m(0, far) < 500) ++far;
  ASSERT_LT(far, propagation.cars());
  Census census(group, propagation, 0.08);
  census.note_video(far, 1200);
  EXPECT_FALSE(census.around(0).full);
  census.note_video_heard(far, 0);
  EXPECT_TRUE(census.around(0).full);
}

// Streams side by side, which each claim a load and send some packets in each slot.
class Jam : public testing::Test {
 protected:
  static Group lean_group() {
    Group group;
    group.video.adaptive = group.video.built_in = true;
    return group;
  }

  // `busy` is the share of the time for which car 0 senses other traffic, and `busy_beside` that of the rest.
  bool is_full(uint32_t streams, double claimed, int packets, double busy, double busy_beside) {
    Census census(group, propagation, 0.08);
    wire::Claim claim{wire::Standing::kSending};
    claim.need.load_least = claimed;
    Duration video{};
    for (int slot = 1; slot <= 20; ++slot) {
      census.next_slot();
      for (uint32_t stream = 1; stream <= streams; ++stream) {
        census.note_claim(stream, claim);
        for (int packet = 0; packet < packets; ++packet) {
          census.note_video(stream, 1200);
          census.note_video_known(0, 1200);
          census.note_heard(0);
          video += Contention::time_on_air(group.direct, 1200);
        }
      }
      census.note_busy(0, video + from_ms(slot * busy * to_ms(record::kCrowdSlot)));
      for (uint32_t car = 1; car < propagation.cars(); ++car)
        census.note_busy(car, from_ms(slot * busy_beside * to_ms(record::kCrowdSlot)));
    }
    return census.around(0).full;
  }

  Group group = lean_group();
  const Propagation propagation{group, 8, Dice(1)};
};

TEST_F(Jam, OnlyTheTrafficAtTheCarItselfFillsItsChannel) {
  EXPECT_TRUE(is_full(10, 0.03, 8, 0.5, 0));
  EXPECT_FALSE(is_full(10, 0.03, 8, 0.1, 0.5));
}

TEST_F(Jam, AStreamCountsForNoMoreThanItHasSent) {
  group.video.file = "any.mp4";
  EXPECT_TRUE(is_full(12, 0.09, 30, 0, 0));
  EXPECT_FALSE(is_full(12, 0.09, 4, 0, 0));
}

TEST_F(Jam, NoSceneCountsForMoreThanFourPacketsAFrame) {
  group.video.file = "any.mp4";
  EXPECT_FALSE(is_full(3, 0.3, 110, 0, 0));
}

TEST_F(Jam, OtherTrafficExcusesNoWaitWhileTheAirIsLightlyLoaded) {
  group.direct.channel_share = 0.9;
  EXPECT_FALSE(is_full(15, 0.03, 4, 0.35, 0.35));
}

TEST(Census, TheLeastRateFollowsTheCapAndTheHeaders) {
  Group group;
  group.video.adaptive = true;
  EXPECT_EQ(places_of(group, 0.08), 7);
  EXPECT_LT(places_of(group, 0.02), 5);
}

TEST(Census, AClaimIsBelievedUpToTheAirtimeOfTheRadioThatItsCarWasToldOf) {
  Group group;
  group.video.adaptive = true;
  group.direct.nr_v2x.emplace();
  const uint32_t described = places_of(group, 0.08);
  group.direct.nr_v2x->described = false;
  EXPECT_LT(places_of(group, 0.08), described);
}

TEST(Census, ASenderThatWillNotShrinkAnOrdinarySceneMakesNoRoomForALargeClaim) {
  const auto places_after_full_frames = [](double detail) {
    Group group;
    group.video.adaptive = group.video.built_in = true;
    group.video.detail = detail;
    const Propagation propagation(group, 2, Dice(1));
    Census census(group, propagation, 0.08);
    for (int slot = 0; slot < 20; ++slot) {
      census.note_video_queued(0, {});
      for (int packet = 0; packet < 100; ++packet) census.note_video(0, 1200);
      census.next_slot();
    }
    wire::Claim claim;
    claim.need.load_least = 1;
    census.note_claim(0, claim);
    return census.places_around(0, {}).places;
  };
  EXPECT_GT(places_after_full_frames(1), 2 * places_after_full_frames(10));
}

TEST(Census, AStreamIsCountedThroughAShortBreakUnlessItHasGivenUpItsPlace) {
  const Group group;
  const Propagation propagation(group, 2, Dice(1));
  Census census(group, propagation, 0.08);
  const auto send = [&] {
    census.note_video_queued(1, {});
    census.note_video(1, 1200);
    census.note_video_heard(1, 0);
  };
  for (int slot = 0; slot < 4; ++slot) {
    census.next_slot();
    send();
  }
  census.note_claim(1, {wire::Standing::kSending});
  EXPECT_EQ(census.places_around(0, {}).streams_heard, 1);
  census.note_claim(1, {wire::Standing::kIdle});
  EXPECT_EQ(census.places_around(0, {}).streams_heard, 0);
  send();
  EXPECT_EQ(census.places_around(0, {}).streams_heard, 1) << "video counts, whatever its car claims";
}

}  // namespace
}  // namespace sidelink::lab
