#include "node/relay/folder_mark.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

namespace fs = std::filesystem;

struct FolderMark : testing::Test {
  FolderMark() {
    fs::create_directories(data);
    keeper.renew(data, 0, 10);
  }

  ScratchFolder scratch;
  const fs::path data = scratch / "data";
  MarkKeeper keeper;
};

TEST_F(FolderMark, ShowsALedgerThatHasFewerCommitsThanItHad) {
  keeper.renew(data, 0, 20);
  EXPECT_TRUE(has_gone_back(data, 19));
  for (const uint64_t commits : {0, 20, 21}) EXPECT_FALSE(has_gone_back(data, commits));
}

TEST_F(FolderMark, IsNotRenewedInAFolderThatWasPutBackUntilTheLedgerHasBeenOpenedAnew) {
  const std::string reach = read_file(data / "folder-reach").value();
  keeper.renew(data, 0, 20);
  ASSERT_TRUE(write_file_atomically(data / "folder-reach", reach));
  mark_folder_as_copy(data);
  keeper.renew(data, 0, 20);
  EXPECT_TRUE(is_copied_folder(data));
  keeper.renew(data, 1, 12);
  EXPECT_FALSE(is_copied_folder(data) || has_gone_back(data, 12));
}

}  // namespace
}  // namespace sidelink::node
