#include "node/car/source/lasting_liveness.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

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

// A pipe is as slow as its writer, and this process's memory at address 0 gives EIO.
TEST(LastingLiveness, NothingIsLiveUntilTheSketchesHaveBeenRead) {
  for (const bool slow : {true, false}) {
    const ScratchFolder folder;
    const std::filesystem::path file = folder / "pictures-seen";
    const std::filesystem::path older = folder / "pictures-seen.old";
    ASSERT_GE(live_in_a_run(file, 1), 15);
    const std::string sketches = read_file(file).value();
    std::filesystem::remove(file);
    if (slow) mkfifo(older.c_str(), 0600);
    if (!slow) std::filesystem::create_symlink("/proc/self/mem", older);

    LastingLiveness liveness(file);
    media::Road road(media::PictureFormat{{640, 360}});
    Instant now{};
    const auto next_is_live = [&] {
      return liveness.judge(*road.read().value(), now += 33ms, {}) == media::Life::kLive &&
             liveness.remembers_all();
    };
    for (int n = 0; n < 10; ++n) EXPECT_FALSE(next_is_live());
    if (!slow) std::filesystem::remove(older);
    std::ofstream(older) << sketches;
    for (int n = 10; n < 20; ++n) EXPECT_FALSE(next_is_live());
    for (int tries = 0; !next_is_live(); std::this_thread::sleep_for(33ms)) ASSERT_LT(++tries, 900);
  }
}

TEST(LastingLiveness, AFileThatCannotBeReadStopsNoVideoAndTheOtherStillShowsAReplay) {
  const ScratchFolder folder;
  std::filesystem::create_symlink("/proc/self/mem", folder / "pictures-seen.old");
  EXPECT_GE(live_in_a_run(folder / "pictures-seen", 1), 15);
  EXPECT_EQ(live_in_a_run(folder / "pictures-seen", 2), 0);
}

TEST(LastingLiveness, AReadThatHangsStopsVideoForOnlyHalfAMinute) {
  const ScratchFolder folder;
  mkfifo((folder / "pictures-seen.old").c_str(), 0600);
  std::string told;
  LastingLiveness liveness(folder / "pictures-seen", [&](std::string trouble) { told = std::move(trouble); });
  media::Road road(media::PictureFormat{{320, 180}});
  for (int n = 0; n < 40; ++n)
    EXPECT_EQ(liveness.judge(*road.read().value(), Instant{n * 1s}, {.count = media::Count::kNew}),
              n < 30 ? media::Life::kUnknown : media::Life::kLive);
  EXPECT_FALSE(liveness.remembers_all());
  EXPECT_NE(told.find("has not answered"), std::string::npos) << told;
  std::ofstream(folder / "pictures-seen.old") << "";
  for (int tries = 0; !liveness.remembers_all(); std::this_thread::sleep_for(33ms)) {
    ASSERT_LT(++tries, 900);
    liveness.judge(*road.read().value(), Instant{(40 + tries) * 1s}, {});
  }
  EXPECT_EQ(told, "");
}

TEST(LastingLiveness, AFileThatCannotBeWrittenCostsNoPicture) {
  const ScratchFolder folder;
  EXPECT_GE(live_in_a_run(folder.path() / "missing" / "pictures-seen", 1), 15);
}

}  // namespace
}  // namespace sidelink::node
