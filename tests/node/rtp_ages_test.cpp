#include "gstreamer/rtp_ages.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "gstreamer/driver_chain.h"
#include "gstreamer/driver_timestamps.h"
#include "gstreamer/rtp_chain.h"
#include "support/known_bug.h"

namespace sidelink::gstreamer {
namespace {

class RtpAgesTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(prompt_of(30, 33, 33), 28); }

  // Pictures of one packet, which are filmed and read with those gaps, or further packets of the last. Those
  // count that are of a known age, and have hardly waited.
  int prompt_of(int pictures, int filmed_ms, int read_ms) {
    int prompt = 0;
    while (pictures-- > 0) {
      ++packet.sequence;
      packet.ticks += 90 * filmed_ms;
      now_ns_ += int64_t{read_ms} * 1'000'000;
      prompt += ages_.on_packet(packet, now_ns_, now_ns_, 0) && waited_ms() <= (filmed_ms == 0 ? 50 : 15);
    }
    return prompt;
  }

  // The last picture was that old when it came.
  void report(int age_ms) {
    ages_.on_report({packet.source, 0, packet.ticks + 90 * age_ms, RtpAges::instant_of(now_ns_)});
  }

  int64_t waited_ms() const { return (now_ns_ - ages_.due_by(now_ns_).value()) / 1'000'000; }

  RtpHeader packet{65'500, UINT32_MAX - 200'000, 7};

 private:
  RtpAges ages_;
  int64_t now_ns_ = 1;
};

TEST_F(RtpAgesTest, ASlowReaderGetsNothingUntilItHasCaughtUp) {
  EXPECT_EQ(prompt_of(32, 33, 60), 0);
  EXPECT_EQ(prompt_of(26, 33, 1), 0);
  EXPECT_EQ(prompt_of(1, 33, 1) + prompt_of(30, 33, 33), 31);
}

TEST_F(RtpAgesTest, AnUnevenCameraAndLostPacketsCostNothing) {
  for (int pair = 0; pair < 100; ++pair) {
    ++packet.sequence;
    EXPECT_EQ(prompt_of(1, 33, 33) + prompt_of(1, 67, 67), 2);
  }
}

TEST_F(RtpAgesTest, ABacklogAtACamerasStartIsNotPrompt) {
  ++packet.source;
  packet.ticks = 0;
  EXPECT_EQ(prompt_of(40, 8, 1), 0);
  EXPECT_EQ(prompt_of(30, 8, 8), 29);
}

TEST_F(RtpAgesTest, AClockThatStepsBackIsForgivenButAFullQueueIsNot) {
  EXPECT_EQ(prompt_of(1, -500, 33) + prompt_of(90, 33, 33), 91);
  EXPECT_EQ(prompt_of(1, 33, 500), 0);
  for (int second = 0; second < 20; ++second) {
    ++packet.sequence;
    EXPECT_EQ(prompt_of(15, 66, 66), 0);
  }
}

TEST_F(RtpAgesTest, AStepIsForgivenThoughAPictureIsSlowMeanwhile) {
  prompt_of(1, -1000, 33);
  prompt_of(10, 33, 33);
  EXPECT_EQ(prompt_of(1, 33, 53), 0);
  EXPECT_EQ(prompt_of(1, 33, 13) + prompt_of(100, 33, 33), 101);
}

TEST_F(RtpAgesTest, ASuddenLagThatHoldsSteadyIsNeverForgiven) {
  EXPECT_EQ(prompt_of(1, 33, 233) + prompt_of(3000, 33, 33), 0);
}

TEST_F(RtpAgesTest, AReportShowsALagThatWasThereFromTheStart) {
  report(200);
  EXPECT_EQ(prompt_of(100, 33, 33), 0);
  EXPECT_NEAR(waited_ms(), 200, 2);
}

TEST_F(RtpAgesTest, ReportsShowALagThatGrowsAsSlowlyAsAClockMayDrift) {
  for (int second = 0; second < 100; ++second) {
    if (second % 5 == 0) report(second + 1);
    prompt_of(1, 33, 34);
    prompt_of(29, 33, 33);
    EXPECT_NEAR(waited_ms(), second + 2, 2);
  }
}

TEST_F(RtpAgesTest, WhatAPictureHasWaitedCountsInItsAge) {
  EXPECT_EQ(prompt_of(1, 33, 43) + prompt_of(1, 0, 31), 2);
  EXPECT_EQ(waited_ms(), 40);
}

TEST_F(RtpAgesTest, ALagThatCreepsIsNeverForgiven) {
  for (int second = 0; second < 60; ++second) {
    const int prompt = prompt_of(7, 33, 34) + prompt_of(23, 33, 33);
    EXPECT_TRUE(second < 4 || prompt == 0) << second;
  }
}

TEST_F(RtpAgesTest, HiccupsGetNoCreepingLagForgiven) {
  for (int round = 0; round < 20; ++round) {
    int prompt = prompt_of(1, 33, 63) + prompt_of(3, 33, 23);
    for (int second = 0; second < 3; ++second) prompt += prompt_of(7, 33, 34) + prompt_of(23, 33, 33);
    EXPECT_TRUE(round < 2 || prompt == 0) << round;
  }
}

TEST_F(RtpAgesTest, ALagThatHasGrownAndStandsIsNotWornAway) {
  prompt_of(100, 33, 34);
  EXPECT_EQ(prompt_of(30'000, 33, 33), 0);
  prompt_of(10, 33, 23);
  EXPECT_EQ(prompt_of(30, 33, 33), 30);
}

TEST_F(RtpAgesTest, BumpsWearNoStandingLagAway) {
  prompt_of(150, 33, 34);
  for (int bump = 0; bump < 20; ++bump)
    EXPECT_EQ(prompt_of(1, 33, 58) + prompt_of(75, 33, 33) + prompt_of(1, 33, 8) + prompt_of(45, 33, 33), 0)
        << bump;
  prompt_of(15, 33, 23);
  EXPECT_EQ(prompt_of(30, 33, 33), 30);
}

TEST_F(RtpAgesTest, ASlowClocksVideoIsBackOnceALagHasGone) {
  const auto prompt_in = [&](int seconds) {
    int prompt = 0;
    while (seconds-- > 0) prompt += prompt_of(1, 33, 34) + prompt_of(29, 33, 33);
    return prompt;
  };
  prompt_in(10);
  prompt_of(30, 33, 34);
  EXPECT_EQ(prompt_in(120), 0);
  prompt_of(30, 33, 32);
  prompt_in(5);
  EXPECT_EQ(prompt_in(10), 300);
}

TEST_F(RtpAgesTest, AnEarlierRiseWearsNoLagAwayThatStandsOrWanders) {
  const auto prompt_in = [&](int seconds, int change_ms) {
    int prompt = 0;
    while (seconds-- > 0) prompt += prompt_of(1, 33, 33 + change_ms) + prompt_of(29, 33, 33);
    return prompt;
  };
  for (const int wander_ms : {0, 1}) {
    prompt_in(12, 1);
    prompt_of(50, 33, 34);
    for (int round = 0; round < 30; ++round)
      EXPECT_EQ(prompt_in(10, wander_ms) + prompt_in(10, -wander_ms), 0) << wander_ms << " " << round;
    prompt_of(50, 33, 32);
  }
}

// Of a camera whose pictures are first so old, and then as old as they last.
bool is_seen_to_give_up(int64_t age_ns) {
  constexpr int64_t kDurationNs = 33'333'333;
  DriverTimestamps stamps;
  bool seen = false;
  for (int n = 0; n < 30; ++n) EXPECT_FALSE(stamps.are_given_up(age_ns, kDurationNs));
  for (int n = 0; n < 5; ++n) seen = stamps.are_given_up(kDurationNs + 50'000, kDurationNs);
  return seen;
}

TEST(DriverTimestamps, ASourceThatBeginsToStampAtReadingIsSeen) {
  EXPECT_TRUE(is_seen_to_give_up(2'000'000));
  EXPECT_TRUE(is_seen_to_give_up(36'000'000));
}

TEST(DriverTimestamps, ItsPicturesAreInDoubtFromTheFirst) {
  DriverTimestamps stamps;
  const auto is_in_doubt = [&](int64_t age_ns) {
    EXPECT_FALSE(stamps.are_given_up(age_ns, 33'333'333));
    return stamps.are_in_doubt();
  };
  EXPECT_FALSE(is_in_doubt(33'400'000));
  for (int n = 0; n < 30; ++n) EXPECT_FALSE(is_in_doubt(2'000'000));
  EXPECT_TRUE(is_in_doubt(33'400'000));
  EXPECT_FALSE(is_in_doubt(2'000'000));
}

TEST(KnownBugOfDriverStamps, NotIfItsPicturesWereAlwaysOneFrameOld) {
  const bool seen = is_seen_to_give_up(33'000'000);
  known_bug([&] { EXPECT_TRUE(seen); });
}

TEST(KnownBugOfDriverStamps, ACameraWhoseDelayWandersUpToOneFrameIsNotRestarted) {
  DriverTimestamps stamps;
  bool seen = false;
  for (int64_t age_ns = 30'000'000; age_ns < 33'400'000; age_ns += 20'000)
    seen = stamps.are_given_up(age_ns, 33'333'333);
  known_bug([&] { EXPECT_FALSE(seen); });
}

TEST(RtpChain, OnlyAKeyFrameThatBeganAfterALossMendsIt) {
  RtpChain chain;
  const auto is_whole_after_key = [&](uint16_t sequence, uint32_t picture) {
    chain.on_packet({sequence, picture * 3000, 7}, picture);
    chain.on_key_frame(picture);
    return chain.is_whole();
  };
  EXPECT_FALSE(is_whole_after_key(65'535, 1));
  EXPECT_TRUE(is_whole_after_key(0, 2));
  EXPECT_FALSE(is_whole_after_key(2, 3));
  EXPECT_FALSE(is_whole_after_key(3, 3));
  chain.on_packet({4, 4 * 3000, 7}, 4);
  chain.on_key_frame(3);  // A depayloader may hold a picture until the next begins.
  EXPECT_FALSE(chain.is_whole());
  EXPECT_TRUE(is_whole_after_key(5, 5));
}

TEST(DriverChain, NothingIsWholeFromAMissingPictureToTheNextKeyFrame) {
  DriverChain chain;
  EXPECT_FALSE(chain.is_whole(0, false));
  EXPECT_TRUE(chain.is_whole(1, true));
  EXPECT_TRUE(chain.is_whole(2, false));
  EXPECT_FALSE(chain.is_whole(4, false));
  EXPECT_FALSE(chain.is_whole(5, false));
  EXPECT_TRUE(chain.is_whole(7, true));
  EXPECT_TRUE(chain.is_whole(8, false));
}

TEST(RtpCopies, OnlyAPacketThatHasComeBeforeIsOne) {
  RtpCopies copies;
  for (const uint16_t sequence : {0, 1, 2}) EXPECT_FALSE(copies.is_copy({sequence, 0, 0}));
  EXPECT_TRUE(copies.is_copy({2, 0, 0}));
  EXPECT_TRUE(copies.is_copy({0, 0, 0}));
  EXPECT_FALSE(copies.is_copy({1, 3000, 0}));
  EXPECT_FALSE(copies.is_copy({2, 0, 7}));
}

TEST(RtpChain, ParameterSetsMakeNoKeyFrame) {
  for (const bool has_start_codes : {false, true}) {
    const auto is_key = [&](bool is_h265, uint8_t sets, uint8_t slice) {
      const uint8_t size = has_start_codes ? 1 : 2;
      return has_key_slice(std::vector<uint8_t>{0, 0, 0, size, sets, 0x65, 0, 0, 0, size, slice, 0x26},
                           is_h265, has_start_codes);
    };
    EXPECT_TRUE(is_key(false, 0x67, 0x65));
    EXPECT_FALSE(is_key(false, 0x67, 0x41));
    EXPECT_TRUE(is_key(true, 0x42, 0x26));
    EXPECT_FALSE(is_key(true, 0x42, 0x02));
  }
}

using KnownBugOfRtpLags = RtpAgesTest;

// Without reports, a camera whose clock is that much slow gives the same packets.
TEST_F(KnownBugOfRtpLags, OneThatGrowsByAMillisecondASecondIsNeverSeen) {
  int prompt = 0;
  for (int second = 0; second < 100; ++second) prompt = prompt_of(1, 33, 34) + prompt_of(29, 33, 33);
  known_bug([&] { EXPECT_EQ(prompt, 0); });
}

TEST_F(RtpAgesTest, ALagThatCreepsBehindBumpsIsSeen) {
  const auto creep = [&](int seconds) {
    int prompt = 0;
    while (seconds-- > 0) prompt += prompt_of(4, 33, 34) + prompt_of(26, 33, 33);
    return prompt;
  };
  int prompt = 0;
  for (int bump = 0; bump < 20; ++bump)
    prompt = prompt_of(1, 33, 58) + creep(3) + prompt_of(1, 33, 8) + creep(1);
  EXPECT_EQ(prompt, 0);
}

TEST_F(RtpAgesTest, AClocksStepDuringALagIsForgiven) {
  prompt_of(50, 33, 34);
  prompt_of(1, -500, 33);
  prompt_of(90, 33, 33);
  prompt_of(5, 33, 23);
  const int prompt = prompt_of(300, 33, 33);
  EXPECT_GT(prompt, 0);
}

TEST_F(RtpAgesTest, ASmallRiseOnlyMakesPicturesThatMuchOlder) {
  prompt_of(20, 33, 34);
  prompt_of(600, 33, 33);
  EXPECT_EQ(prompt_of(1, 0, 0), 1);
  EXPECT_NEAR(waited_ms(), 20, 3);
}

TEST_F(RtpAgesTest, VideoIsBackAfterALagThoughItsSlowClockWasNotMeasured) {
  prompt_of(30, 33, 34);
  for (int second = 0; second < 30; ++second) {
    prompt_of(1, 33, 34);
    prompt_of(29, 33, 33);
  }
  prompt_of(30, 33, 32);
  const int prompt = prompt_of(300, 33, 33);
  EXPECT_GT(prompt, 0);
}

TEST_F(RtpAgesTest, APicturesPacketsMayBeSpreadButNotStalled) {
  EXPECT_EQ(prompt_of(10, 0, 2), 10);
  for (int picture = 0; picture < 30; ++picture) EXPECT_EQ(prompt_of(1, 33, 13) + prompt_of(10, 0, 2), 11);
  EXPECT_EQ(prompt_of(1, 0, 100), 0);
}

TEST_F(RtpAgesTest, NoPictureThatWaitedInARandomStallIsPrompt) {
  std::mt19937 random(1);
  int waited_ms = 0;
  int lost = 0;  // though they had not waited
  for (int picture = 0; picture < 20'000; ++picture) {
    const int filmed_ms = 20 + static_cast<int>(random() % 50);
    const int stall_ms = random() % 40 == 0 ? static_cast<int>(random() % 600) : 0;
    const int read_ms = std::max(filmed_ms - waited_ms, 1) + stall_ms;
    waited_ms += read_ms - filmed_ms;
    const bool prompt = prompt_of(1, filmed_ms, read_ms) == 1;
    ASSERT_FALSE(prompt && waited_ms > 20) << picture;
    lost += !prompt && waited_ms == 0;
  }
  EXPECT_LT(lost, 20);
}

}  // namespace
}  // namespace sidelink::gstreamer
