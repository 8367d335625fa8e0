#include "node/car/source/lasting_liveness.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "media/sources/road.h"
#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

// How many of the road's first 20 pictures one run calls live. Each run's bytes differ a little.
int live_in_a_run(const std::filesystem::path& file, uint8_t run) {
  LastingLiveness liveness(file);
  media::Road road(media::PictureFormat{{640, 360}});
  int live = 0;
  for (int n = 0; n < 20; ++n) {
    media::Picture picture = *road.read().value();
    *picture.row(0, 180) = run;
    live += liveness.judge(picture, Instant{n * 33ms}, {}) == media::Life::kLive ? 1 : 0;
  }
  return live;
}

TEST(LastingLiveness, TheNextRunKnowsAReplayAfterATornWriteOrAFullFile) {
  constexpr size_t kNearlyFull = (media::LongMemory::kSketchesMax / 2 - 10) * sizeof(media::Sketch);
  for (const size_t bytes : {size_t{0}, size_t{77}, kNearlyFull}) {
    const ScratchFolder folder;
    const std::filesystem::path file = folder.path() / "pictures-seen";
    ASSERT_TRUE(write_file_atomically(file, std::string(bytes, 'x')));
    EXPECT_GE(live_in_a_run(file, 1), 15);
    EXPECT_EQ(live_in_a_run(file, 2), 0) << bytes;
    EXPECT_EQ(std::filesystem::exists(folder.path() / "pictures-seen.old"), bytes == kNearlyFull);
  }
}

TEST(LastingLiveness, AFileThatCannotBeWrittenCostsNoPicture) {
  const ScratchFolder folder;
  EXPECT_GE(live_in_a_run(folder.path() / "missing" / "pictures-seen", 1), 15);
}

}  // namespace
}  // namespace sidelink::node
