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
    run("echo rows > data/ledger.db && echo rows > data/ledger.db-wal");
    keeper.renew(data, 0, 10);
  }

  // Files' times move in steps of up to 10 ms.
  void run(const std::string& command) const {
    const std::string line = fmt::format("cd '{}' && sleep 0.02 && {}", data.parent_path().string(), command);
    ASSERT_EQ(std::system(line.c_str()), 0) << command;  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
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

TEST_F(FolderMark, NoChangeOfOwnerOrRightsMakesACopy) {
  uint64_t file = 0;
  for (const char* command :
       {"chgrp -R $(id -g) data", "chown $(id -u) data/*", "chmod -R g+rw data", "chmod 600 data/ledger.db*",
        "chmod 640 data/ledger.db-wal", "touch data/*", "mv data moved && mv moved data"}) {
    keeper.renew(data, ++file, 10);
    run(command);
    EXPECT_FALSE(is_copied_folder(data)) << command;
  }
}

TEST_F(FolderMark, EveryWayOfPuttingItBackIsSeenThoughItsRightsAreSetAfterwards) {
  uint64_t file = 0;
  for (const char* command :
       {"rm -r data && cp -a old data", "rm -r data && cp -r old data", "rm -r data && mv old data",
        "cp -a old/. data", "cp old/* data", "tar -C old -c . | tar -C data -x",
        "rm data/* && cp -p old/ledger.db* data", "cp -p old/folder-reach new && mv new data/folder-reach"}) {
    keeper.renew(data, ++file, 10);
    run("rm -rf old && cp -a data old");
    ASSERT_FALSE(is_copied_folder(data)) << command;
    run(std::string(command) + " && chgrp -R $(id -g) data");
    EXPECT_TRUE(is_copied_folder(data)) << command;
  }
}

TEST_F(FolderMark, ALogThatIsPutBackIsSeenThoughTheMarkWasNeverRenewed) {
  run("rm data/folder-* && cp -p data/ledger.db-wal old");
  mark_folder(data);
  ASSERT_FALSE(is_copied_folder(data));
  run("cp -p old data/ledger.db-wal");
  EXPECT_TRUE(is_copied_folder(data));
}

TEST_F(FolderMark, EveryWayOfPuttingBackAFolderOfAnEarlierReleaseIsSeenToo) {
  for (const char* command :
       {"rm -r data && cp -a old data", "rm -r data && cp -r old data", "cp -a old/. data",
        "cp -p old/ledger.db* data", "echo a copy >> data/folder-mark"}) {
    run("touch data/folder-anchor && stat -c %.9Z data/folder-anchor > data/folder-mark");
    run("rm -rf old && cp -a data old");
    ASSERT_FALSE(is_copied_folder(data)) << command;
    run(command);
    EXPECT_TRUE(is_copied_folder(data)) << command;
    mark_folder(data);
    run("chgrp -R $(id -g) data");
    EXPECT_FALSE(is_copied_folder(data)) << command;
  }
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
