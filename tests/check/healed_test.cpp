#include "lab/sim/healed.h"

#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

// From 6 s on nothing is shown, of a chain whose key frame is whole at that age.
bool blamed_for_a_chain(Duration key_age) {
  Drive drive(10s);
  drive.all<SourceStarted>().front().chained = true;
  drive.of<DirectFrame>(150).receptions[0].stragglers = {{0, 0, capture_of(150) + key_age}};
  for (FrameNumber frame = 150; frame <= 250; ++frame) {
    if (frame > 150) drive.of<Captured>(frame).reference = frame - 1;
    drive.withhold(frame);
  }
  const ScratchFolder folder;
  drive.write(folder.path());
  std::vector<std::string> stalls;
  EXPECT_TRUE(judge(folder.path(), 1, [&](const Convoy& convoy) {
    stalls = sim::find_stalls({.duration_s = 10, .groups = {{}}}, convoy);
  }));
  return testing::Value(stalls, testing::Contains(testing::HasSubstr("shows under half")));
}

TEST(Healed, AChainIsOwedIfItsKeyFrameCouldSafelyBeShown) {
  EXPECT_TRUE(blamed_for_a_chain(20ms));
  EXPECT_TRUE(blamed_for_a_chain(46ms));
  EXPECT_FALSE(blamed_for_a_chain(47ms));
}

}  // namespace
}  // namespace sidelink::lab::check
