// What an operator reads about the video that the bytes bought.
#include <gtest/gtest.h>

#include "ledger/billing/statement.h"
#include "ledger/query/bill.h"
#include "ledger/whole_reads.h"
#include "wire/usage.h"

namespace sidelink::ledger {
namespace {

TEST(VideoStatement, GivesSharesAndCostsAndLeavesOutWhatHasNoBase) {
  const std::vector<BillLine> lines = {
      {.site = SiteId{1}, .billed = {1'000'000, 3'000'000}, .video = {2000, 1900, 400, 100'000'000}},
      {.site = SiteId{2}, .billed = {300, 0}}};
  EXPECT_EQ(render(statement_of(lines, {{false, false, true, false, false}, 2.5, 0.08}), Format::kCsv),
            "site,frames_due,frames_missed,missed_share,frames_rescued,stream_bytes,bytes,cap_used_share,"
            "bytes_per_rescued_frame,cost_per_1000_rescued,narrow_share,main_cause,main_cause_share\n"
            "1,2000,100,0.050000,400,100000000,4000000,0.500000,10000,0.025000,0.000000,,\n"
            "2,0,0,,0,0,300,,,,,,\n");
}

// Car 1 sends two streams to car 2, and watches one of car 3.
struct CapShares : testing::Test {
  // Of each line, and then of the total. An empty cell gives -1.
  std::vector<double> shares(const Grouping& by, std::optional<CarId> one_car = {}) const {
    StreamCosts costs(by);
    for (const BillLine& line : lines_of(legs, costs.grouping())) costs.add(line);
    costs.finish();
    std::vector<BillLine> shown = legs;
    std::erase_if(shown, [&](const BillLine& line) { return line.car != one_car.value_or(line.car); });
    Sheet sheet = statement_of(lines_of(shown, by), {by, {}, 0.125, one_car, &costs});
    const size_t column = std::ranges::find(sheet.columns, "cap_used_share") - sheet.columns.begin();
    sheet.rows.push_back(sheet.total);
    std::vector<double> all;
    for (const std::vector<Cell>& row : sheet.rows) {
      const Money* share = std::get_if<Money>(&row[column]);
      all.push_back(share == nullptr ? -1 : share->amount);
    }
    return all;
  }

  std::vector<BillLine> legs{
      {.car = CarId{1},
       .stream = StreamId{1},
       .billed = {500, 0},
       .video = {.stream_bytes = 8000, .stream_spend = 9}},
      {.car = CarId{1}, .stream = StreamId{2}, .billed = {125, 0}, .video = {.stream_bytes = 8000}},
      {.car = CarId{1}, .stream = StreamId{3}, .billed = {0, 375}},
      {.car = CarId{2}, .stream = StreamId{1}, .billed = {0, 250}},
      {.car = CarId{2}, .stream = StreamId{2}, .billed = {0, 125}},
      {.car = CarId{3}, .stream = StreamId{3}, .billed = {125, 0}, .video = {.stream_bytes = 16'000}}};
};

TEST_F(CapShares, OfASenderAreWhatAllCarsWereBilledForItsStreams) {
  EXPECT_EQ(shares({true, false, false, false}), (std::vector{0.5, -1.0, 0.25, 0.375}));
  EXPECT_EQ(shares({false, true, false, false}, CarId{1}), (std::vector{0.75, 0.25, -1.0, 0.5}));
}

TEST_F(CapShares, AreLeftOutForASenderThatHasCountedStreamsTogether) {
  legs[1].stream = wire::kManyStreams;
  EXPECT_EQ(shares({true, false, false, false}), (std::vector{-1.0, -1.0, 0.25, 0.375}));
}

TEST(VideoStatement, NamesTheCauseOfMostMissedFrames) {
  const BillLine line{
      .video = {.due = 1000, .shown = 800, .narrow = 200, .missed_cap = 50, .missed_no_relay = 150}};
  const std::string csv = render(statement_of({line}, {{}, {}, 0.08}), Format::kCsv);
  EXPECT_TRUE(csv.ends_with(",0.250000,no_relay,0.750000\n")) << csv;
}

}  // namespace
}  // namespace sidelink::ledger
