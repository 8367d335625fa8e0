// What an operator reads about the video that the bytes bought.
#include <gtest/gtest.h>

#include "ledger/billing/statement.h"

namespace sidelink::ledger {
namespace {

TEST(VideoStatement, GivesSharesAndCostsAndLeavesOutWhatHasNoBase) {
  const std::vector<BillLine> lines = {
      {.site = SiteId{1}, .billed = {1'000'000, 3'000'000}, .video = {2000, 1900, 400, 100'000'000}},
      {.site = SiteId{2}, .billed = {300, 0}}};
  const Sheet sheet = video_statement_of(lines, {false, false, true, false, false}, 2.5, 0.08);
  EXPECT_EQ(render(sheet, Format::kCsv),
            "site,frames_due,frames_missed,missed_share,frames_rescued,stream_bytes,bytes,cap_used_share,"
            "bytes_per_rescued_frame,cost_per_1000_rescued\n"
            "1,2000,100,0.050000,400,100000000,4000000,0.500000,10000,0.025000\n"
            "2,0,0,,0,0,300,,,\n");
}

}  // namespace
}  // namespace sidelink::ledger
