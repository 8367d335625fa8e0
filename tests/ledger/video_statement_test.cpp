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
      {.stream = StreamId{2}, .site = SiteId{2}, .billed = {300, 0}}};
  const Grouping by_site{false, false, true, false, false};
  StreamCosts costs(by_site);
  for (const BillLine& line : lines) costs.add(line);
  costs.finish();
  EXPECT_EQ(
      render(statement_of(lines, {by_site, 2.5, 0.08, {}, &costs}), Format::kCsv),
      "site,frames_due,frames_missed,missed_share,frames_rescued,stream_bytes,bytes,cap_used_share,"
      "bytes_per_rescued_frame,cost_per_1000_rescued,narrow_share,main_cause,main_cause_share,"
      "view_wanted_s,view_shown_s,view_lost_share,view_lost_cause,view_lost_cause_share,nobody_ahead_s\n"
      "1,2000,100,0.050000,400,100000000,4000000,0.500000,10000,0.025000,0.000000,,,0,0,,,,0\n"
      "2,0,0,,0,0,300,,,,,,,0,0,,,,0\n");
}

// Car 1 sends two streams to car 2, and watches one of car 3.
struct CapShares : testing::Test {
  // Of each line, and then of the total. An empty cell gives -1.
  std::vector<double> shares(const Grouping& by, std::optional<CarId> one_car = {},
                             const char* name = "cap_used_share") const {
    StreamCosts costs(by, one_car);
    for (const BillLine& line : lines_of(legs, costs.grouping())) costs.add(line);
    costs.finish();
    std::vector<BillLine> shown = legs;
    std::erase_if(shown, [&](const BillLine& line) { return line.car != one_car.value_or(line.car); });
    Sheet sheet = statement_of(lines_of(shown, by), {by, 1e6, 0.125, one_car, &costs});
    const size_t column = std::ranges::find(sheet.columns, name) - sheet.columns.begin();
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

TEST_F(CapShares, OfASiteAreThoseOfTheStreamsThatItServed) {
  legs = {{.car = CarId{1}, .site = SiteId{0}, .billed = {250, 0}, .video = {.stream_bytes = 7990}},
          {.car = CarId{1}, .site = SiteId{1}, .billed = {250, 0}, .video = {.stream_bytes = 10}},
          {.car = CarId{2}, .site = SiteId{2}, .billed = {250, 0}}};
  EXPECT_EQ(shares({false, false, true, false}), (std::vector{0.75, 0.75, -1.0, 0.75}));
}

TEST_F(CapShares, AViewersRescuesCostWhatTheirSenderUploadedToo) {
  legs = {{.car = CarId{1}, .stream = StreamId{1}, .billed = {400, 0}, .video = {.stream_bytes = 8000}},
          {.car = CarId{1}, .stream = StreamId{2}, .billed = {30, 0}, .video = {.stream_bytes = 8000}},
          {.car = CarId{2}, .stream = StreamId{1}, .billed = {0, 300}, .video = {9, 9, 3}},
          {.car = CarId{2}, .stream = StreamId{2}, .billed = {0, 30}, .video = {9, 9, 0}},
          {.car = CarId{3}, .stream = StreamId{1}, .billed = {0, 100}, .video = {9, 9, 1}}};
  const Grouping by_car{true, false, false, false};
  EXPECT_EQ(shares(by_car, {}, "cost_per_1000_rescued"), (std::vector{-1.0, 220.0, 200.0, 215.0}));
  EXPECT_EQ(shares(by_car, CarId{2}, "cost_per_1000_rescued"), (std::vector{220.0, 220.0}));
}

TEST_F(CapShares, AreLeftOutForASenderThatHasCountedStreamsTogether) {
  legs[1].stream = wire::kManyStreams;
  EXPECT_EQ(shares({true, false, false, false}), (std::vector{-1.0, -1.0, 0.25, 0.375}));
}

TEST(VideoStatement, NamesTheCauseOfMostMissedFrames) {
  const BillLine line{
      .video = {.due = 1000, .shown = 800, .narrow = 200, .missed_cap = 50, .missed_no_relay = 150}};
  const std::string csv = render(statement_of({line}, {{}, {}, 0.08}), Format::kCsv);
  EXPECT_TRUE(csv.ends_with(",0.250000,no_relay,0.750000,0,0,,,,0\n")) << csv;
}

TEST(VideoStatement, GivesTheTimeWithoutAViewAndItsCause) {
  const BillLine line{
      .video = {.view_shown = 600, .dark_loss = 50, .dark_refused = 150, .nobody_ahead = 3000}};
  const std::string csv = render(statement_of({line}, {{}, {}, 0.08}), Format::kCsv);
  EXPECT_TRUE(csv.ends_with(",80,60,0.250000,refused,0.750000,300\n")) << csv;
}

}  // namespace
}  // namespace sidelink::ledger
