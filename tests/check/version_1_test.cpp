// The folder version-1 holds what release 0.1.0 recorded of its scenario.toml, and the summary that it gave.
#include "base/file.h"
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

TEST(Version1, RecordsOfTheFirstReleaseAreJudgedAsItJudgedThem) {
  const std::filesystem::path folder = SIDELINK_VERSION_1_RUN;
  const auto judgement = judge(folder, 1);
  ASSERT_TRUE(judgement) << judgement.error().message;
  EXPECT_TRUE(judgement->passed) << judgement->verdict;
  const auto then = nlohmann::ordered_json::parse(read_file(folder / "summary.json").value());
  for (const char* key :
       {"/frames/due", "/frames/shown", "/frames/rescued", "/frames/age_ms/max", "/cellular/bytes",
        "/cellular/late_share", "/cellular/worst_window_share", "/ledger/gap_share",
        "/ledger/acknowledgements_checked", "/failover_ms_max", "/relay/datagrams"}) {
    const nlohmann::ordered_json::json_pointer figure(key);
    EXPECT_EQ(judgement->summary[figure], then[figure]) << key;
  }
}

}  // namespace
}  // namespace sidelink::lab::check
