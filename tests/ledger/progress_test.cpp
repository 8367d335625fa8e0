// What a long command says while its operator waits.
#include "ledger/query/progress.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "ledger/query/query.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

TEST(Progress, ALogHasTheShardsThatAPassHasDoneAndNothingOnceItHasEnded) {
  const ScratchFolder folder;
  std::FILE* log = std::fopen((folder / "log").c_str(), "w");
  ASSERT_NE(log, nullptr);
  EXPECT_TRUE(for_each_shard("copying", {.left_out = ShardSet(0b11)}, 1, [&](Shard shard) {
    if (shard == 12) Progress::show(log, 30s);
    return Result<>();
  }));
  Progress::show(log, 60s);
  std::fclose(log);
  EXPECT_EQ(read_file(folder / "log").value(), "sidelink: copying: 10 of 254 shards, after 30 s\n");
}

}  // namespace
}  // namespace sidelink::ledger
