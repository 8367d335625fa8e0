// The codec's second thread.
#include "media/codec/side_thread.h"

#include <gtest/gtest.h>

#include <future>

namespace sidelink::media {
namespace {

int usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 0;
}

TEST(SideThread, LeavesItsOwnerOneCoreIfThereIsAnother) {
  std::promise<int> cores;
  std::future<int> told = cores.get_future();
  SideThread side;
  side.offer([&] { cores.set_value(usable_cores()); });
  EXPECT_EQ(told.get(), std::max(1, usable_cores() - 1));
}

TEST(SideThread, TwoHalvesPartTheCoresThatTheirOwnerLeaves) {
  int sum = 0;
  for (const SideThread::Cores half : {SideThread::Cores::kOneHalf, SideThread::Cores::kOtherHalf}) {
    std::promise<int> cores;
    std::future<int> told = cores.get_future();
    SideThread side(half);
    side.offer([&] { cores.set_value(usable_cores()); });
    sum += told.get();
  }
  EXPECT_EQ(sum, std::max(2, usable_cores() - 1));
}

TEST(SideThread, SharedWorkIsDoneOnceOnEachSideBeforeItReturns) {
  SideThread side;
  std::array<int, 2> done{};
  for (int round = 1; round <= 200; ++round) {
    side.share([&](size_t half) { ++done[half]; });
    ASSERT_EQ(done, (std::array{round, round}));
  }
}

}  // namespace
}  // namespace sidelink::media
