// The bounds of the files that hold the driver's record.
#include "node/record/ring_files.h"

#include <gmock/gmock.h>

#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

using testing::ElementsAre;

// What is left after runs that each append one of the letters, ten times over, and then `end`.
std::vector<std::string> kept_of(std::string_view letters, const RingFiles::Limits& limits,
                                 const char* end = "") {
  const ScratchFolder folder;
  for (const char letter : letters) {
    RingFiles files(folder.path(), ".txt", limits);
    files.start();
    files.append(std::string(10, letter) + end);
  }
  std::vector<std::string> kept;
  for (const auto& file : RingFiles::list(folder.path(), ".txt")) kept.push_back(read_file(file)->substr(9));
  return kept;
}

TEST(RingFiles, TheOldestGoWhenTheNewerOnesCoverEnoughTime) {
  const auto a_second = [](const std::filesystem::path&) { return Duration(1s); };
  EXPECT_THAT(kept_of("abcdefghijkl", {.bytes = 1000, .time_in = a_second, .time = 2s}),
              ElementsAre("j", "k", "l"));
}

TEST(RingFiles, TheOldestGoWhenTheyAreTooLarge) {
  EXPECT_THAT(kept_of("abcde", {.bytes = 15}), ElementsAre("d", "e"));
}

TEST(RingFiles, ARunGoesOnInTheLastFileOfLinesUnlessThatIsFullOrTorn) {
  const RingFiles::Limits limits{.bytes_per_file = 20, .bytes = 1000, .lines = true};
  EXPECT_THAT(kept_of("abc", limits, "\n"), ElementsAre("a\nbbbbbbbbbb\n", "c\n"));
  EXPECT_THAT(kept_of("abc", limits), ElementsAre("a", "b", "c"));
}

TEST(RingFiles, AFileEndsByItsAgeHoweverFewWritesItHad) {
  const ScratchFolder folder;
  {
    RingFiles files(folder.path(), ".txt", {.time_per_file = 1us, .bytes = 1000, .bytes_waiting = 1000});
    files.start();
    files.append("a");
    while (RingFiles::list(folder.path(), ".txt").empty()) std::this_thread::sleep_for(10ms);
    files.append("b");
  }
  EXPECT_EQ(RingFiles::list(folder.path(), ".txt").size(), 2U);
}

TEST(RingFiles, WhatWaitsForAFailingDiskIsBounded) {
  RingFiles files("/dev/null/none", ".txt", {.bytes = 1000, .bytes_waiting = 25});
  files.start();
  for (int line = 0; line < 10; ++line) files.append(std::string(10, 'x'));
  EXPECT_GE(files.failures(), 7);
}

TEST(RingFiles, WhatHasNoRoomToWaitLeavesItsStandIn) {
  const ScratchFolder folder;
  {
    RingFiles files(folder.path(), ".txt", {.bytes = 1000, .bytes_waiting = 5});
    for (int entry = 0; entry < 20; ++entry) files.append("long", "-");
    files.start();
  }
  EXPECT_EQ(read_file(RingFiles::list(folder.path(), ".txt").at(0)), "longlong---");
}

}  // namespace
}  // namespace sidelink::node
