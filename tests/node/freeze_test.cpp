#include <gtest/gtest.h>

#include "car/common/troubles.h"
#include "node/car/source/freeze_judge.h"
#include "wire/piece.h"

namespace sidelink::node {
namespace {

// Fixes come once a second, with those speeds. Gives the verdict half a second after each.
std::string verdicts(FreezeJudge& judge, std::initializer_list<double> speeds) {
  std::string all;
  for (Instant at; const double speed : speeds) {
    const Pose pose{.speed = speed, .at = at += 1s};
    judge.frozen(pose, at);
    all += judge.frozen(pose, at + 500ms) ? 'F' : '.';
  }
  return all;
}

TEST(FreezeJudge, ACameraThatWasStillWhileItsCarDroveStaysFrozenUntilItsPictureMoves) {
  FreezeJudge judge;
  EXPECT_FALSE(judge.frozen({}, {}));
  EXPECT_EQ(verdicts(judge, {0, 0, 2, 9, 9, 9, 0, 0}), "..FFFFFF");
  EXPECT_TRUE(judge.frozen({}, Instant{60s}));
  judge.note_movement();
  EXPECT_EQ(verdicts(judge, {0, 0}), "..");
}

TEST(FreezeJudge, ARoadsideCameraIsWithheldUnlessItsNoiseGoesOn) {
  FreezeJudge judge;
  Instant now{1h};
  const auto shown_of = [&](int pictures, bool shimmers) {
    int shown = 0;
    while (pictures-- > 0) {
      judge.note_shimmer(shimmers, now += 33ms);
      shown += !judge.frozen(Pose{.at = now, .roadside = true}, now);
    }
    return shown;
  };
  EXPECT_EQ(shown_of(90, true), 0);
  EXPECT_GE(shown_of(90, true), 88);
  EXPECT_LE(shown_of(30, false), 5);
  for (int key_frame = 0; key_frame < 10; ++key_frame) EXPECT_EQ(shown_of(50, true) + shown_of(10, false), 0);
}

TEST(FreezeJudge, ASpeedThatIsLateToFallCostsACarAtALightOnlyThatMoment) {
  FreezeJudge judge;
  EXPECT_EQ(verdicts(judge, {3, 0, 1, 0}), "F...");
}

TEST(FreezeJudge, TwoFixesShowThatASlowCarMovesHoweverLateTheyCome) {
  FreezeJudge judge;
  judge.frozen(Pose{.speed = 3, .at = Instant{1s}}, Instant{1400ms});
  for (Instant at{2s}; at < Instant{9s}; at += 1s)
    EXPECT_TRUE(judge.frozen(Pose{.speed = 3, .at = at}, at + 400ms));
}

TEST(FrozenWarning, TravelsWithItsFrame) {
  for (const Narrowing cause : {Narrowing::kNone, Narrowing::kSlowRadio}) {
    const Coverage coverage{.cause = cause, .still = true};
    Bytes bytes;
    ByteWriter out(bytes);
    wire::put_piece(out, {.last = true, .coverage = coverage}, 0);
    EXPECT_EQ(wire::parse_piece(bytes).value().coverage, coverage);
  }
}

TEST(FrozenWarning, OfAnOlderSenderLastsForAsLongAsItsVideo) {
  const car::Troubles::Watched link{.sender = {SenderTrouble::kRepeatedPictures, Instant{}},
                                    .video_at = Instant{10s}};
  EXPECT_EQ(link.senders(Instant{10s}), SenderTrouble::kRepeatedPictures);
  EXPECT_EQ(link.senders(Instant{11s}), SenderTrouble::kNone);
}

}  // namespace
}  // namespace sidelink::node
