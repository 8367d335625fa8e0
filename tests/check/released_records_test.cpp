// The folders version-1 to version-5 hold what releases 0.1.0 to 0.5.0 recorded of their scenario.toml, and
// the summaries that they gave. Never make them again with a later release.
#include "base/file.h"
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

void expect_judged_as_then(const char* name, std::vector<const char*> figures) {
  const std::filesystem::path folder = std::filesystem::path(SIDELINK_RELEASED_RUNS) / name;
  const auto judgement = judge(folder, 1);
  ASSERT_TRUE(judgement) << judgement.error().message;
  EXPECT_TRUE(judgement->passed) << judgement->verdict;
  const auto then = nlohmann::ordered_json::parse(read_file(folder / "summary.json").value());
  figures.insert(figures.end(),
                 {"/frames/due", "/frames/shown", "/frames/rescued", "/frames/age_ms/max", "/cellular/bytes",
                  "/cellular/late_share", "/cellular/worst_window_share", "/ledger/gap_share",
                  "/ledger/acknowledgements_checked", "/relay/datagrams"});
  for (const char* key : figures) {
    const nlohmann::ordered_json::json_pointer figure(key);
    EXPECT_EQ(judgement->summary.at(figure), then.at(figure)) << key;
  }
}

TEST(ReleasedRecords, ThoseOfVersion1AreJudgedAsTheirReleaseJudgedThem) {
  expect_judged_as_then("version-1", {"/failover_ms_max"});
}

TEST(ReleasedRecords, ThoseOfVersion2AreJudgedAsTheirReleaseJudgedThem) {
  expect_judged_as_then("version-2",
                        {"/failover_ms_max", "/frames/psnr_db_mean", "/frames/shrunk_without_trouble"});
}

TEST(ReleasedRecords, ThoseOfVersion3AreJudgedAsTheirReleaseJudgedThem) {
  expect_judged_as_then("version-3", {"/failover_ms_max", "/frames/psnr_db_mean", "/frames/view_share"});
}

TEST(ReleasedRecords, ThoseOfVersion4AreJudgedAsTheirReleaseJudgedThem) {
  expect_judged_as_then("version-4", {"/failover_ms_max"});
}

TEST(ReleasedRecords, ThoseOfVersion5AreJudgedAsTheirReleaseJudgedThem) {
  expect_judged_as_then("version-5", {"/failover_ms_max"});
}

}  // namespace
}  // namespace sidelink::lab::check
