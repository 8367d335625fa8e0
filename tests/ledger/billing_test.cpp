#include <gmock/gmock.h>

#include "ledger/billing/reconcile.h"
#include "ledger/billing/statement.h"

namespace sidelink::ledger {
namespace {

using namespace std::chrono;
using testing::HasSubstr;

CsvFile csv(std::string_view text, std::string_view heading = "sim") {
  return CsvFile::parse(text, "f.csv", heading).value();
}

TEST(Statement, ReadsDaysAndMonthsStrictly) {
  EXPECT_EQ(parse_period("2028-02").value().last, sys_days{2028y / 2 / 29});
  EXPECT_EQ(parse_period("2027-01-05").value().first, sys_days{2027y / 1 / 5});
  for (const char* bad : {"2027-02-30", "2027-13", "2027", "5.1.2027", "1969-12", "2027-01-05T01", ""})
    EXPECT_FALSE(parse_period(bad).has_value()) << bad;
  EXPECT_EQ(parse_stream("s00000000000000ff").value(), StreamId{255});
  EXPECT_FALSE(parse_stream("s00000000000000fg").has_value());
}

TEST(Statement, PrintsLinesWithTheirCost) {
  const std::vector<BillLine> lines = {{.car = CarId{7},
                                        .day = 2027y / 1 / 1,
                                        .billed = {1'500'000'000, 500'000'000},
                                        .disputed = 1,
                                        .unreported = 2,
                                        .unbilled = 5,
                                        .adjustment = 4,
                                        .open = 3},
                                       {.car = CarId{8}, .day = 2027y / 1 / 1, .billed = {0, 1'000'000'000}}};
  const Sheet sheet = statement_of(lines, {.stream = false, .site = false, .day = false, .month = true}, 2.5);
  EXPECT_EQ(render(sheet, Format::kCsv),
            "car,month,up_bytes,down_bytes,bytes,cost,counted_by_cars,counted_by_relays,disputed,"
            "unreported,open_bytes,adjustment_bytes,unbilled_bytes\n"
            "7,2027-01,1500000000,500000000,2000000000,5.000000,0,0,1,2,3,4,5\n"
            "8,2027-01,0,1000000000,1000000000,2.500000,0,0,0,0,0,0,0\n");
  EXPECT_THAT(
      render(sheet, Format::kJson),
      HasSubstr(R"("total":{"up_bytes":1500000000,"down_bytes":1500000000,"bytes":3000000000,"cost":7.5,)"));
  EXPECT_THAT(render(sheet, Format::kTable),
              testing::ContainsRegex("total +1500000000 +1500000000 +3000000000 +7.5"));
  EXPECT_THAT(render(statement_of({}, {}, {}), Format::kJson), HasSubstr(R"("bytes":0)"));
}

TEST(Reconcile, ListsEachKindOfDifferenceAndAllowsForRounding) {
  const SimMap sims = read_sim_map(csv("\xEF\xBB\xBF"
                                       "Car,SIM\r\n1,a\r\n\r\n1,a 2\r\n2,b\r\n3,c\r\n4,d\r\n"))
                          .value();
  const CarrierUsage usage =
      read_carrier_usage(csv("iccid,up,down\na,5,1\na2,4,2\nb,10,2\nc,1,0\n=1+1,1.5,0\n", "iccid"),
                         {"iccid", {"up", "down"}, 1000})
          .value();
  std::vector<BillLine> lines;
  for (uint32_t car = 1; car <= 5; ++car) lines.push_back({.car = CarId{car}, .billed = {9000, 1000}});
  const Reconciliation result = reconcile(lines, sims, usage, {.bytes_per_record = 1000});
  EXPECT_EQ(result.cars_agreeing, 1);
  EXPECT_EQ(render(result.differences, Format::kCsv),
            "car,sim,ledger_bytes,carrier_bytes,difference,finding\n"
            "2,b,10000,12000,2000,\"carrier bills more\"\n"
            "3,c,10000,1000,-9000,\"carrier bills less\"\n"
            "4,d,10000,0,-10000,\"not on the carrier's file\"\n"
            "5,,10000,0,-10000,\"car has no SIM\"\n," +
                csv_text("=1+1") + ",0,1500,1500,\"SIM has no car\"\n");
  EXPECT_EQ(reconcile(lines, sims, usage, {1000, 0.1}).cars_agreeing, 2);
}

TEST(Reconcile, BadFilesGetTheLineAndTheCause) {
  EXPECT_THAT(read_sim_map(csv("car,sim\n1,a\n2,a\n")).error().message,
              HasSubstr("f.csv:3: sim: this SIM already belongs to car 1"));
  EXPECT_THAT(read_carrier_usage(csv("sim,bytes\na,-5\n"), {}).error().message, HasSubstr("f.csv:2: bytes"));
  EXPECT_THAT(read_carrier_usage(csv("sim,bytes\n8.94607E+18,5\n"), {}).error().message,
              HasSubstr("f.csv:2: sim: '8.94607E+18' was rewritten as a quantity"));
  EXPECT_THAT(read_carrier_usage(csv("sim,kb\na,5\n"), {}).error().message, HasSubstr("bytes"));
}

}  // namespace
}  // namespace sidelink::ledger
