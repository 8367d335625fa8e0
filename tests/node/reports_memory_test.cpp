#include "node/camera/reports_memory.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

// Whether the file comes to have that amount, which is none if it has no record.
bool comes_to_keep(ReportsMemory& memory, const media::Understatement& understatement, Instant now,
                   Duration amount) {
  for (int tries = 0; tries < 500; ++tries) {
    memory.keep(understatement.record(), now);
    if (memory.recall().value_or(ReportsMemory::Record{}).amount == amount) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

TEST(ReportsMemory, AnAmountThatIsTakenBackIsNotKept) {
  const ScratchFolder folder;
  ReportsMemory memory(folder.path() / "camera-reports");
  media::Understatement understatement({}, std::nullopt);
  understatement.on_report({7, uint64_t{100} << 32, 0, Instant{45ms}});
  understatement.on_age(-45ms);
  ASSERT_TRUE(comes_to_keep(memory, understatement, Instant{1s}, 45ms));
  understatement.on_report({7, uint64_t{105} << 32, 5 * 90000, Instant{5s}});
  understatement.on_age(0ms);
  EXPECT_TRUE(comes_to_keep(memory, understatement, Instant{6s}, 0ms));
}

}  // namespace
}  // namespace sidelink::node
