#include "node/car/source/annexes.h"

#include <gtest/gtest.h>

#include "car/ahead/fixes.h"
#include "wire/piece.h"

namespace sidelink::node {
namespace {

constexpr wire::CameraNumbers kCamera{1, 1, 0.5, 0.5};
constexpr Instant kFixed{100s};
const Pose kEastward{.latitude = 36.85, .longitude = -76.29, .heading = 90, .speed = 20, .at = kFixed};

TEST(Annexes, ThePoseIsThatOfTheCaptureAndAnOldFixGivesNone) {
  const Annexes annexes(kCamera);
  const wire::Annex annex = wire::parse_annex(annexes.of(kFixed + 500ms, kEastward));
  ASSERT_TRUE(annex.pose);
  EXPECT_NEAR(offset_between(kEastward.position(), annex.pose->position()).east, 10, 0.02);
  EXPECT_EQ(annex.camera, kCamera);
  EXPECT_FALSE(wire::parse_annex(annexes.of(kFixed + 3s, kEastward)).pose);
  EXPECT_TRUE(Annexes(std::nullopt).of(kFixed, kEastward).empty());
}

TEST(Annexes, TheLargestLiesUnderItsPiecesTagsAndOneThatIsCutShortOrSenselessHoldsNothing) {
  const Bytes annex = wire::encode_annex({kEastward, kCamera, Bytes(wire::kOwnBytesMax, 7)});
  Bytes bytes;
  ByteWriter out(bytes);
  wire::put_piece(out, {.last = true, .annex = annex}, 0);
  const std::optional<wire::Piece> piece = wire::parse_piece(bytes);
  ASSERT_TRUE(piece);
  EXPECT_TRUE(std::ranges::equal(piece->annex, annex));
  EXPECT_FALSE(std::ranges::search(piece->tagged, annex).empty());
  for (size_t size = 0; size < annex.size(); ++size)
    EXPECT_FALSE(wire::parse_annex(ByteView(annex).first(size)).pose);
  EXPECT_FALSE(wire::parse_annex(wire::encode_annex({.camera = wire::CameraNumbers{NAN, 1}})).camera);
}

std::optional<Pose> sent_of(const std::optional<Pose>& fix, Duration later = {}) {
  return wire::parse_annex(Annexes(kCamera).of(kFixed + later, fix)).pose;
}

TEST(Annexes, AFixThatCannotBeMovedOnGivesNoPoseOnceTheCarHasLeftIt) {
  EXPECT_FALSE(sent_of(Pose{.speed = 7, .at = kFixed}, 900ms));
  EXPECT_TRUE(sent_of(Pose{.speed = 0, .at = kFixed}, 900ms));
}

TEST(Annexes, ThePoseClaimsNoLessErrorThanTheReceiverStated) {
  car::Fixes fixes;
  for (Duration time = -3s; time <= 0s; time += 100ms)
    ASSERT_TRUE(fixes.take({.speed = 0, .accuracy = 5, .time = 1h + time}, kFixed + time));
  EXPECT_NEAR(sent_of(fixes.newest_with_whole_error()).value().accuracy, 5, 0.2);
}

// gpsd gives no age.
TEST(Annexes, AFixThatCameLateIsMovedOnFromItsOwnTimeOrSaysHowFarOffItMayBe) {
  const auto sent = [](bool age_stated, std::optional<GnssTime> present) {
    car::Fixes fixes;
    EXPECT_TRUE(
        fixes.take({.heading = 90, .speed = 25, .accuracy = 0.5, .time = 1h, .age_stated = age_stated},
                   kFixed, present));
    return sent_of(fixes.newest_with_whole_error()).value();
  };
  const Pose dated = sent(false, GnssTime{1h + 300ms});
  EXPECT_NEAR(offset_between({}, dated.position()).east, 7.5, 0.1);
  EXPECT_NEAR(dated.accuracy, 0.5, 0.1);
  EXPECT_NEAR(sent(false, std::nullopt).accuracy, 7.3, 0.5);
  EXPECT_NEAR(sent(true, std::nullopt).accuracy, 0.5, 0.1);
}

}  // namespace
}  // namespace sidelink::node
