#include "media/display/display.h"

#include <gtest/gtest.h>

namespace sidelink::media {
namespace {

ReceivedFrame frame(FrameNumber number, Duration deadline, uint64_t stream = 1) {
  return {.stream = StreamId{stream}, .number = number, .deadline = Instant{deadline}};
}

TEST(Display, ShowsAFrameOnceInOrderAndByItsDeadline) {
  Display display;
  EXPECT_EQ(display.offer(frame(0xffffffff, 50ms), Instant{50ms}), Showing::kShown);
  EXPECT_EQ(display.offer(frame(0xffffffff, 50ms), Instant{50ms}), Showing::kOutOfOrder);
  EXPECT_EQ(display.offer(frame(0, 83ms), Instant{83'001us}), Showing::kLate);
  EXPECT_EQ(display.offer(frame(2, 150ms), Instant{110ms}), Showing::kShown);
  EXPECT_EQ(display.offer(frame(1, 116ms), Instant{111ms}), Showing::kOutOfOrder);
}

TEST(Display, FollowsANewStreamButNeverGoesBackToOlderFrames) {
  Display display;
  EXPECT_EQ(display.offer(frame(900, 50ms, 1), Instant{10ms}), Showing::kShown);
  EXPECT_EQ(display.offer(frame(0, 70ms, 2), Instant{30ms}), Showing::kShown);
  EXPECT_EQ(display.offer(frame(901, 60ms, 1), Instant{31ms}), Showing::kOutOfOrder);
}

TEST(Display, BlanksOnceJustWithin200MsWhichALateFrameDoesNotPutOff) {
  Display display;
  EXPECT_TRUE(display.view_lost(Instant{}));
  display.offer(frame(1, 50ms), Instant{10ms});
  display.offer(frame(2, 83ms), Instant{100ms});
  EXPECT_EQ(display.next_wakeup(), Instant{194ms});
  EXPECT_FALSE(display.tick(Instant{193ms}));
  EXPECT_FALSE(display.view_lost(Instant{193ms}));
  EXPECT_TRUE(display.view_lost(Instant{194ms}));
  EXPECT_TRUE(display.tick(Instant{194ms}));
  EXPECT_FALSE(display.tick(Instant{500ms}));
  display.offer(frame(20, 700ms), Instant{660ms});
  EXPECT_FALSE(display.view_lost(Instant{660ms}));
}

}  // namespace
}  // namespace sidelink::media
