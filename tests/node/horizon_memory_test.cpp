#include "node/car/source/horizon_memory.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/file.h"
#include "media/sources/road.h"
#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

TEST(HorizonMemory, TheNextRunBeginsWithWhatWasLearntUnlessTheFileIsDamaged) {
  const ScratchFolder folder;
  const std::filesystem::path file = folder.path() / "horizon";
  const auto first_rows = [&] {
    media::HorizonFinder finder;
    const HorizonMemory memory(file, finder);
    return finder.rows();
  };
  const media::HorizonRows unsure = first_rows();
  {
    media::HorizonFinder finder;
    media::Road road(media::PictureFormat{{640, 360}});
    for (int n = 0; n < 240; ++n) finder.learn(*road.read().value());
    media::HorizonFinder running;
    HorizonMemory memory(file, running);
    running = finder;
    memory.keep(Instant{1h});
  }
  for (int left = 3000; left > 0 && !std::filesystem::exists(file); --left) std::this_thread::sleep_for(10ms);
  EXPECT_NEAR(first_rows().top, 0.52, 0.05);
  EXPECT_NEAR(first_rows().bottom, 0.52, 0.05);
  for (const char* damaged : {"", "0.5", "0.6 0.4", "nan nan", "7 9"}) {
    ASSERT_TRUE(write_file_atomically(file, damaged));
    EXPECT_EQ(first_rows(), unsure) << damaged;
  }
}

}  // namespace
}  // namespace sidelink::node
