#include "node/relay/answered_file.h"

#include <gmock/gmock.h>

#include <fstream>
#include <numeric>

#include "relay/config.h"
#include "support/scratch_folder.h"

namespace sidelink::node {
namespace {

TEST(AnsweredFile, KeepsItsNamesAcrossAWriteThatWasCutShort) {
  const ScratchFolder folder;
  const std::filesystem::path data = (folder / "answered").parent_path();
  EXPECT_THAT(load_answered(data), testing::IsEmpty());
  ASSERT_TRUE(add_answered(data, {1}));
  ASSERT_TRUE(add_answered(data, {2, UINT64_MAX}));
  std::ofstream(folder / "answered", std::ios::app) << "cut";
  ASSERT_TRUE(add_answered(data, {4}));
  EXPECT_THAT(load_answered(data), testing::ElementsAre(1, 2, UINT64_MAX, 4));
}

TEST(AnsweredFile, KeepsTheNewestAndStaysSmall) {
  const ScratchFolder folder;
  const std::filesystem::path data = (folder / "answered").parent_path();
  std::vector<uint64_t> names(relay::kAnsweredMax);
  for (uint64_t batch = 0; batch < 4; ++batch) {
    std::iota(names.begin(), names.end(), batch * names.size());
    ASSERT_TRUE(add_answered(data, names));
  }
  EXPECT_TRUE(load_answered(data) == names);
}

}  // namespace
}  // namespace sidelink::node
