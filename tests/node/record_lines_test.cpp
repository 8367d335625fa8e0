// What the lines of the driver's record prove, when some are missing or the wall clock is set.
#include "node/record/record_lines.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

class RecordLines : public testing::Test {
 protected:
  // One letter a second: 'v' for video, 'l' for a lost view, and a space for what never reaches the disk.
  void drive(std::string_view seconds) {
    for (const char second : seconds) {
      for (int tenth = 0; tenth < 10; ++tenth, now += 100ms, wall += absl::Milliseconds(100)) {
        if (second == 'v') text += writer.line("whole", "CAR 1", "", now, wall);
        if (second == 'l') text += writer.line("lost", "", "no reason", now, wall);
      }
    }
  }

  // The same letters, for the middle of each second by the wall clock, and 'b' for both.
  std::string proved() const {
    const ScratchFolder folder;
    std::filesystem::create_directory(folder.path() / kRecordFolder);
    std::ofstream(folder.path() / kRecordFolder / "1.txt") << text;
    Timeline timeline;
    EXPECT_TRUE(read_lines(folder.path(), [&](const RecordLine& line) { timeline.add(line); }));
    std::string seconds;
    for (absl::Time at = absl::FromUnixMillis(500); at < wall; at += absl::Seconds(1))
      seconds += std::string_view(" lvb")[(timeline.has(Timeline::State::kLost, at) ? 1 : 0) +
                                          (timeline.has(Timeline::State::kVideo, at) ? 2 : 0)];
    return seconds;
  }

  LineWriter writer{"ahead"};
  Instant now;
  absl::Time wall = absl::UnixEpoch();
  std::string text;
};

TEST_F(RecordLines, ARunBeginsWithABreakThatHasNoTime) {
  drive("l");
  EXPECT_EQ(text, "\tahead\n1970-01-01T00:00:00.000Z\tahead\tlost\t\tno reason\n");
}

TEST_F(RecordLines, AWholeRecordProvesEveryGap) {
  drive("llvvvlllllvvlv");
  EXPECT_EQ(proved(), "llvvvlllllvvl ");
}

TEST_F(RecordLines, ALossThatARunEndsWithDoesNotLastUntilTheNextRun) {
  drive("vvl   ");
  writer = LineWriter("ahead");
  drive("llv");
  EXPECT_EQ(proved(), "vv    ll ");
}

TEST_F(RecordLines, NorDoesItInARecordOfRelease040) {
  text =
      "1970-01-01T00:00:00.000Z\tahead\tlost\t\tno whole frame arrives in time\n"
      "1970-01-01T00:00:02.000Z\tahead\tlost\t\tnothing has been shown yet\n"
      "1970-01-01T00:00:04.000Z\tahead\twhole\tCAR 1\t\n";
  drive("    ");
  EXPECT_EQ(proved(), "  ll");
}

TEST_F(RecordLines, AClockThatIsSetForwardMakesNoGapAndLengthensNone) {
  drive("vv");
  wall += absl::Seconds(3);
  drive("vll");
  wall += absl::Seconds(3);
  drive("llv");
  EXPECT_EQ(proved(), "vv   vll   ll ");
}

TEST_F(RecordLines, AClockThatIsSetBackHidesNoGap) {
  drive("vllv");
  wall -= absl::Seconds(3);
  drive("vvvvv");
  EXPECT_EQ(proved(), "vbbvv ");
}

}  // namespace
}  // namespace sidelink::node
