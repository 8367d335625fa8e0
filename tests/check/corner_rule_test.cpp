// The receiver comes from the south, and enters a crossing at 3.9 s. Its sender's camera stands still.
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

Drive with_camera_at(Place place, double heading, bool raised = false) {
  Drive drive;
  drive.add(Scene{.at = at(0s),
                  .car = kReceiver,
                  .enters = at(3900ms),
                  .leaves = at(4s),
                  .until = at(4s),
                  .our_road = {{0, -500}, {0, 500}},
                  .next_roads = {{{-500, 0}, {500, 0}}},
                  .tracks = {{kReceiver, "ours", false, {{{0, -20}, 0, true}}},
                             {kSender, "camera", raised, {{place, heading, true}}}}});
  drive.add(Picked{at(0s), kReceiver, kSender, true});
  return drive;
}

TEST(CornerRule, ACameraOnTheCrossStreetIsDueAndInTime) {
  Drive drive = with_camera_at({-15, 0}, 90);
  EXPECT_THAT(drive.broken(), nothing());
  const auto corners = drive.judge().summary["corners"];
  EXPECT_EQ(corners["due"], 1);
  EXPECT_EQ(corners["shown_in_time"], 1);
}

TEST(CornerRule, OneWhoseFramesComeLaterIsPickedInTimeAndNotShownInTime) {
  Drive drive = with_camera_at({-15, 0}, 90);
  for (FrameNumber frame = 0; frame < 25; ++frame) drive.lose(frame);
  const auto corners = drive.judge().summary["corners"];
  EXPECT_EQ(corners["picked_in_time"], 1);
  EXPECT_EQ(corners["shown_in_time"], 0);
}

TEST(CornerRule, OneOnABridgeOrAnotherStreetIsWrong) {
  EXPECT_THAT(with_camera_at({-15, 0}, 90, true).broken(), only(kWrongCorner));
  EXPECT_THAT(with_camera_at({-20, -30}, 90).broken(), only(kWrongCorner));
}

TEST(CornerRule, ItsFramesConvictItWhateverTheCarSaysThatItPicked) {
  Drive drive = with_camera_at({-20, -30}, 90);
  drive.all<Picked>()[0].camera.reset();
  EXPECT_THAT(drive.broken(), only(kWrongCorner));
}

TEST(CornerRule, TheLabelMustSayWhichWayItLooks) {
  EXPECT_THAT(with_camera_at({15, 0}, 270).broken(), only(kCornerMislabelled));
}

}  // namespace
}  // namespace sidelink::lab::check
