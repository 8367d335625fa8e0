#include "node/service/unit_folder.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/file.h"
#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

TEST(UnitFolder, TakesOnlyRelativePathsThatCannotBeWrittenBesideTheConfig) {
  const ScratchFolder folder;
  // Not even root may write in a process's folder under /proc.
  std::filesystem::create_directory_symlink("/proc/self", folder.path() / "locked");
  const std::filesystem::path file = folder.path() / "car.toml";
  ASSERT_TRUE(write_file_atomically(file, "free = 'a'\nlocked = 'locked/a'\nwhole = '/proc/self/a'\n"));
  const TomlTable table = TomlTable::load(file).value();
  const auto place = [&](const char* key) { return writable_path(table, key, "TEST_UNIT_FOLDER"); };
  EXPECT_EQ(place("locked"), folder.path() / "locked/a");
  setenv("TEST_UNIT_FOLDER", "/run/one:/run/two", 1);
  EXPECT_EQ(place("locked"), "/run/one/locked/a");
  EXPECT_EQ(place("free"), folder.path() / "a");
  EXPECT_EQ(place("whole"), "/proc/self/a");
  EXPECT_EQ(place("absent"), "");
  unsetenv("TEST_UNIT_FOLDER");
}

}  // namespace
}  // namespace sidelink::node
