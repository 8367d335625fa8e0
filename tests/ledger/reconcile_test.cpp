#include "ledger/billing/reconcile.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "support/known_bug.h"

namespace sidelink::ledger {
namespace {

using namespace std::chrono;
using testing::AllOf;
using testing::HasSubstr;

constexpr Period kMarch{2027y / 3 / 1, 2027y / 3 / 31};
const std::string kIccid = "89014103211118510720";  // its last digit is the check digit
const CarrierColumns kUndated{.date = "none"};

Result<SimMap> sims_in(const std::string& text) {
  CsvFile file = CsvFile::parse(text, "f.csv", "sim").value();
  return read_sim_map(file, kMarch, DateOrder::kUnknown);
}

Result<CarrierUsage> usage_in(const std::string& text, const CarrierColumns& columns = {},
                              const std::string& sims = "car,sim\n1,a\n1," + kIccid) {
  CsvFile file = CsvFile::parse(text, "f.csv", columns.sim).value();
  return read_carrier_usage(file, columns, sims_in(sims).value(), kMarch);
}

// What car 1 used, or the error.
std::string used(const std::string& text, const CarrierColumns& columns = {}) {
  Result<CarrierUsage> usage = usage_in(text, columns);
  if (!usage) return usage.error().message;
  return usage->without_car.empty() ? std::to_string(usage->by_car[CarId{1}].bytes) : "a SIM has no car";
}

TEST(Reconcile, ListsEachKindOfDifferenceAndAllowsForRounding) {
  const std::string sims =
      "\xEF\xBB\xBF"
      "Car,SIM\r\n1,a\r\n\r\n1,a 2\r\n2,b\r\n3,c\r\n4,d\r\n";
  const CarrierUsage usage = usage_in("iccid,up,down\na,5,1\na2,4,2\nb,10,2\nc,1,0\n=1+1,1.5,0\n",
                                      {"iccid", {"up", "down"}, 1000}, sims)
                                 .value();
  std::vector<BillLine> lines;
  for (uint32_t car = 1; car <= 5; ++car) lines.push_back({.car = CarId{car}, .billed = {9000, 1000}});
  const Reconciliation result = reconcile(lines, sims_in(sims).value(), usage, {.bytes_per_record = 1000});
  EXPECT_EQ(result.cars_agreeing, 1);
  EXPECT_EQ(render(result.differences, Format::kCsv),
            "car,sim,ledger_bytes,carrier_bytes,difference,finding\n"
            "2,b,10000,12000,2000,\"carrier bills more\"\n"
            "3,c,10000,1000,-9000,\"carrier bills less\"\n"
            "4,d,10000,0,-10000,\"not on the carrier's file\"\n"
            "5,,10000,0,-10000,\"car has no SIM\"\n," +
                csv_text("=1+1") + ",0,1500,1500,\"SIM has no car\"\n");
  EXPECT_EQ(reconcile(lines, sims_in(sims).value(), usage, {1000, 0.1}).cars_agreeing, 2);
}

// Car 1 used 50 kB. The carrier has that row for each hour of four weeks, and perhaps one more.
bool agrees(const std::string& hourly, const std::string& last, double unit_bytes = 1) {
  std::string file = "sim,bytes\n" + last + "\n";
  for (int hour = 0; hour < 28 * 24; ++hour) file += hourly + "\n";
  const CarrierUsage usage = usage_in(file, {.unit_bytes = unit_bytes}, "car,sim\n1,a").value();
  return reconcile({{.car = CarId{1}, .billed = {50'000, 0}}}, sims_in("car,sim\n1,a").value(), usage,
                   {.bytes_per_record = 1024, .only_if_round = true})
             .cars_agreeing == 1;
}

TEST(Reconcile, RowsThatWereNotRoundedExcuseNoDifference) {
  EXPECT_TRUE(agrees("a,0", "a,50700"));
  EXPECT_FALSE(agrees("a,0", "a,250000"));
  EXPECT_FALSE(agrees("a,0", "a,10000"));
  EXPECT_FALSE(agrees("a,0", ""));
  EXPECT_FALSE(agrees("a,1", "a,250000"));
  EXPECT_FALSE(agrees("a,372", ""));
  EXPECT_FALSE(agrees("a,0.372", "", 1000));
  EXPECT_FALSE(agrees("a,1024\na,-1024", "a,250000"));
}

TEST(Reconcile, RowsThatWereRoundedDo) {
  EXPECT_TRUE(agrees("a,1024", ""));
  EXPECT_TRUE(agrees("a,1", "", 1000));
  EXPECT_TRUE(agrees("a,0.001", "", 1 << 20));
  EXPECT_TRUE(agrees("a,0.000977", "", 1 << 20));
}

TEST(Reconcile, AMonthMayComeInSeveralFiles) {
  CarrierUsage usage = usage_in("sim,bytes\na,5\nz,1\nTotal,6").value();
  usage += usage_in("bytes;sim\n7;a\n2;z").value();
  EXPECT_EQ(usage.by_car[CarId{1}].bytes, 12);
  EXPECT_EQ(usage.without_car["z"].bytes, 3);
  EXPECT_EQ(usage.rows_of_totals, 1);
}

TEST(Reconcile, ADateWithItsHourIsNotTakenForAUnixTime) {
  EXPECT_THAT(used("sim,day,bytes\na,2027030112,5", {.date = "day"}), HasSubstr("is not a date"));
}

TEST(Reconcile, SaysNothingOfCarsWhoseShardsWereNotRead) {
  const std::string sims = "car,sim\n1,a\n2,b\n3,c";
  const CarrierUsage usage = usage_in("sim,bytes\na,5\nb,7\nc,0", {}, sims).value();
  const ShardSet left_out = ShardSet().set(shard_of(CarId{1})).set(shard_of(CarId{3}));
  const Reconciliation result = reconcile({}, sims_in(sims).value(), usage, {}, left_out);
  EXPECT_EQ(result.cars_agreeing, 0);
  EXPECT_THAT(render(result.differences, Format::kCsv),
              testing::EndsWith("finding\n2,b,0,7,7,\"carrier bills more\"\n"));
}

TEST(Reconcile, ARecordThatIsNotInItsColumnsIsAnErrorThatNamesItsLine) {
  const std::string header = "sim,day,zone,bytes\n";
  const std::string record = "a,2027-03-01,Home,3\n";
  for (const std::string& line : {
           "\"" + kIccid + R"(,2027-03-01,""Roaming, zone 2"",1250")",
           "\"" + kIccid + ",2027-03-01,IoT Total,1250\"",
           kIccid + ";2027-03-01;Home;1250",
           kIccid + ";2027-03-01;Home;12,5",
           kIccid + "\t1250",
           kIccid + "|2027-03-01|Home|1250",
           kIccid + " 2027-03-01 Home 1250",
           "," + kIccid + ",1250",
           std::string("8901 4103 2111 1851 0720;1250"),
           std::string("89460715123456789;1250"),
           std::string("other;2027-03-01;Home;1250"),
           std::string("\",2027-03-01,Home,1250\""),
       }) {
    EXPECT_THAT(used(fmt::format("{}{}{}", header, record, line), {.date = "day"}), HasSubstr("f.csv:3:"))
        << line;
    EXPECT_THAT(used(fmt::format("{}\n{}{}", line, header, record), {.date = "day"}), HasSubstr("f.csv:1:"))
        << line;
  }
  EXPECT_THAT(used(header + "a,2027-03-01,\"5,1\n" + record + "a,2027-03-01,7\",4", {.date = "day"}),
              HasSubstr("f.csv:2: zone: this row may hold a record"));
  for (const std::string& text : {std::string("\"Printed on March 3, 2027, page 1, 2\""), "SIM " + kIccid,
                                  std::string("Account 123456789 page 2"), "Total " + kIccid + ",,,3"})
    EXPECT_EQ(used(fmt::format("{}{}{}", header, record, text), {.date = "day"}), "3") << text;
}

TEST(Reconcile, AShiftedRecordWithoutItsSimOrBesideTheWordTotalIsAnError) {
  const std::string sound = "sim,day,plan,bytes\na,2027-03-01,Home,3\n";
  ASSERT_EQ(used(sound, {.date = "day"}), "3");
  for (const std::string& line :
       {std::string(",2027-03-01,1250"), std::string("; 2027-03-01; Home; 1250"),
        "," + kIccid + ",IoT Total,1250", std::string(",2027-03-01,IoT Total,1250")}) {
    EXPECT_THAT(used(sound + line, {.date = "day"}), HasSubstr("f.csv:3: ")) << line;
  }
}

TEST(Reconcile, ARecordWithoutItsSimIsNoTotalForItsPlansName) {
  const std::string first = "sim,plan,bytes\na,IoT Total,3\n";
  EXPECT_THAT(used(first + ",IoT Total,4", kUndated), HasSubstr("f.csv:3: sim: it is empty"));
  EXPECT_EQ(used(first + ",Total usage,3", kUndated), "3");
}

TEST(Reconcile, ASummaryIsNotAddedToItsDetail) {
  const std::string days = "sim,day,bytes\na,2027-03,7\nDetail\na,2027-03-01,3\na,2027-03-02,4";
  EXPECT_THAT(used(days), HasSubstr("f.csv:2: day: this SIM has both"));
  EXPECT_THAT(used(days, {.date = "day"}), HasSubstr("this SIM has both"));
  EXPECT_EQ(used(days, {.skip = {"2027-03"}}), "7");
  for (const std::string label : {"SIM_TOTAL", "Subtotals"})
    EXPECT_THAT(used("sim,bytes,type\na,7,DETAIL\na,7," + label, kUndated), HasSubstr("this SIM has both"));
}

TEST(Reconcile, AnIccidMatchesHoweverItIsWritten) {
  for (const std::string& written :
       {"=\"" + kIccid + "\"", "\"=\"\"" + kIccid + "\"\"\"", "'" + kIccid, kIccid + "F",
        kIccid.substr(0, 19) + "f", std::string("8901 4103 2111 1851 0720"),
        std::string("89014-10321\u00a01118510720")})
    EXPECT_EQ(used("sim,bytes\n" + written + ",7"), "7") << written;
  EXPECT_EQ(used("sim,bytes\n89014103211118510721,7"), "a SIM has no car");
}

TEST(Reconcile, RowsOutsideThePeriodAreLeftOutInEveryFormOfDate) {
  const std::vector<std::pair<std::string, std::string>> inside_and_outside{
      {"2027-03-31", "2027-04-01"},
      {"2027/3/1", "2027/2/28"},
      {"31.03.2027", "03.04.2027"},
      {"31/03/2027 23:59", "28/02/27"},
      {"3/31/2027 11:59 PM", "4/30/2027"},
      {"20270301", "20270401"},
      {"1 Mar 2027", "01-Apr-27"},
      {"March 5, 2027", "Apr 2027"},
      {"2027-03", "2027-02"},
      {"202703", "202711"},
      {"2027/03", "2027/04"},
      {"1803859200", "1803859199.5"},
      {"1806537599999", "1806537600000"},
      {"20270331235959", "202704010000"},
      {"2027-04-01T01:30:00+02:00", "2027-03-31T23:30:00-05:00"},
      {"2027-03-01 00:00:00", "2027-02-28T23:59:59.9Z"}};
  for (const auto& [inside, outside] : inside_and_outside) {
    const std::string file = "sim;Date;bytes\na;" + inside + ";5\n";
    const std::string both = fmt::format("{}a;{};100", file, outside);
    EXPECT_EQ(used(file), "5") << inside;
    EXPECT_EQ(used(both, {.date = "date"}), "5") << outside;
    EXPECT_EQ(used(both, {.date = "none"}), "105") << outside;
    EXPECT_THAT(used(both), HasSubstr("give --date-column 'Date'")) << outside;
  }
}

TEST(Reconcile, ADateThatCouldBeEitherOfTwoNeedsTheOrder) {
  const std::string file = "sim,day,bytes\na,03/04/2027,5\n";
  EXPECT_THAT(used(file, {.date = "day"}),
              HasSubstr("f.csv:2: day: '03/04/2027' could be either of two days; give --date-order"));
  EXPECT_EQ(used(file, {.date = "day", .date_order = DateOrder::kMonthFirst}), "5");
  EXPECT_EQ(used(file, {.date = "day", .date_order = DateOrder::kDayFirst}), "0");
}

TEST(Reconcile, NoRowIsAddedUnaskedThatAnyCellMayDateOutsideThePeriod) {
  const std::vector<std::string> dates = absl::StrSplit(
      "8. Okt 2026|8 févr. 2027|08-dic-26|08022027|46426,43|270208 101500|/Date(1802081700000)/|Februar|W14|"
      "2027-04-21 12:00:00 CET|2027-04-21 12:00 UTC|20270421120000|Apr-27|21.04.2027 kl 12|04.21.2027|202704|"
      "46498|46446.99|1808000000|1803000000123|1.808e9|20270401|08-04-27 10:15|27-04-08|Apr 8 2027 10:15AM|"
      "Thu, 08 Apr 2027 10:15:00 GMT|Thursday, April 8, 2027|8. 4. 2027|08.04.2027.|20270408T101500Z|"
      "202704081015|270408101500|2027-04-08-10.15.00|2027-04-08+01:00|08APR2027:10:15:00|'2027-04-08|2027/04|"
      "04.2027|2027-03-31 23:30 EST|2019-03-08 10:15 CET|2027-03-15 - 2027-04-14|Mar 15, 2027 to Apr 14, "
      "2027",
      '|');
  for (const std::string heading : {"start", "Usage date", "BillingPeriod"}) {
    for (const std::string& date : dates) {
      for (const std::string before : {"", "2027-03-08", "20270308"}) {
        const std::string file = fmt::format(
            "sim;invoiced;{};bytes\na;2027-03-31;{};5\na;2027-03-31;{};100\n", heading, before, date);
        EXPECT_THAT(used(file), AllOf(HasSubstr("f.csv:3: " + heading), HasSubstr(date),
                                      HasSubstr("--date-column none")));
        EXPECT_EQ(used(file, kUndated), "105") << date;
      }
      EXPECT_THAT(used(fmt::format("sim;{};bytes\na;{};5\n", heading, date)),
                  HasSubstr("give --date-column"));
    }
  }
  std::string late = "sim,start,bytes\n";
  for (int row = 0; row < 200; ++row) late += "a,,1\n";
  EXPECT_THAT(used(late + "a,2027-04-01,1"), HasSubstr("may be outside the period"));
}

TEST(Reconcile, NoRowIsAddedUnaskedUnderAHeadingThatMayBeOfAnotherPeriod) {
  for (const std::string heading :
       {"2026-11,,", "Nov 2026,,", "Februar,,", "Period: 2026-11,,", ",Nov 2026,", "2026-11,Total,6"}) {
    const std::string file = "month,sim,bytes\n2027-03,,\n,a,5\n" + heading + "\nmonth,sim,bytes\n,a,6\n";
    EXPECT_THAT(used(file), AllOf(HasSubstr("f.csv:4: "), HasSubstr("--date-column none"))) << heading;
  }
  EXPECT_EQ(used("month,sim,bytes\n2026-11,,\n,a,5\n", kUndated), "5");
}

TEST(Reconcile, TextAnywhereThatMayDateUndatedRecordsIsAnErrorUntilItIsSkipped) {
  const std::vector<std::string> lines{"sim,bytes", "a,5", "a,6"};
  for (const std::string row :
       {"Februar,", "2026-11 Total,11", "Total-Nov,11", "Usage for November 2026", "11月", "202611,"}) {
    for (size_t place = 0; place <= lines.size(); ++place) {
      std::vector<std::string> all = lines;
      all.insert(all.begin() + static_cast<ptrdiff_t>(place), row);
      const std::string file = fmt::format("{}", fmt::join(all, "\n"));
      const std::string name = row.substr(0, row.find(','));
      EXPECT_THAT(used(file), AllOf(HasSubstr(fmt::format("f.csv:{}: ", place + 1)),
                                    HasSubstr("--skip '" + name + "'"), HasSubstr("--date-column none")));
      EXPECT_EQ(used(file, {.skip = {name}}), "11") << file;
      EXPECT_EQ(used(file, kUndated), "11") << file;
    }
  }
}

TEST(Reconcile, AMonthsNameThatCannotBeReadIsNoUnusedSim) {
  EXPECT_THAT(used("sim,bytes\nFebruar,\na,5\n"), HasSubstr("--date-column none"));
}

TEST(Reconcile, ATotalThatNamesAnotherMonthIsNotPassedOver) {
  EXPECT_THAT(used("month,sim,bytes\n2026-11 Total,,5\n,a,5\n"), HasSubstr("--date-column none"));
}

TEST(Reconcile, AnAmountThatIsNoSimsAndNoTotalIsAnErrorUntilItIsSkipped) {
  const std::string sims = "car,sim\n1," + kIccid;
  const std::string file = "sim,bytes\nFebruar,5\n" + kIccid + ",5\n+46701234567,1\n";
  EXPECT_THAT(usage_in(file, kUndated, sims).error().message,
              HasSubstr("f.csv:2: sim: 'Februar' is not a SIM"));
  CarrierUsage usage =
      usage_in(file + "Thank you, and, again, thanks\n", {.skip = {"feb*", "Thank you"}}, sims).value();
  EXPECT_EQ(usage.by_car[CarId{1}].bytes, 5);
  EXPECT_EQ(usage.without_car.size(), 1);
  EXPECT_EQ(used("sim,kind,bytes\na,data,5\na,Subtotal,5\n", {.date = "none", .skip = {"Subtotal"}}), "5");
}

TEST(Reconcile, DatedRecordsNeedNoOptionUnderAnyTitleOrFooter) {
  EXPECT_EQ(used("sep=;\nAcme Mobile\nPrinted;2027-04-02\n\nsim;day;bytes\na;2027-03-02;5\nsim;day;bytes\n"
                 "a;2027-03-03;6\na Total;;11\nTotal for account 7;;11\nPrices exclude VAT\n"),
            "11");
}

TEST(Reconcile, HeadingsOfThePeriodAndTotalsNeedNoOption) {
  const std::string file =
      "sep=,\nMarch 2027\nmonth,sim,bytes\nMar 2027,,\n,a,20261105\nMar 2027 Total,,20261105\n,a,1\n"
      ",a Total,20261106\nGrand total:,,20261106\n";
  EXPECT_EQ(used(file), "20261106");
  for (const std::string footer : {"2027-04-02,Invoice date,", ",unused,", "Prices exclude VAT,,"}) {
    EXPECT_THAT(used(file + footer), HasSubstr("--date-column none"));
    EXPECT_EQ(used(file + footer, kUndated), "20261106");
  }
  EXPECT_EQ(used("day,sim,bytes\n2026-11,,\n2026-11-02,a,5\n2027-03-02,a,6\n", {.date = "day"}), "6");
}

TEST(Reconcile, OtherColumnsNeedTheDateColumnOrNone) {
  const std::string file =
      "sim,plan,address,invoice,day,cost,bytes\n"
      "a,IoT 2024-03,10.1.26.5,INV-2027-04-0001,2027-03-08,11.2027,5\n";
  EXPECT_THAT(used(file), HasSubstr("f.csv:2: plan: nothing says whether 'IoT 2024-03' dates this row"));
  EXPECT_EQ(used(file, {.date = "day"}), "5");
  EXPECT_EQ(used(file, kUndated), "5");
}

TEST(Reconcile, NoDateColumnIsAskedForWhereItCouldChangeNothing) {
  EXPECT_EQ(used("sim,bytes\na,5\na,6\n"), "11");
  EXPECT_EQ(used("sim,from,to,note,bytes\na,2027-03-01,31.03.2027,,5\na,2027-03,,,6\n"), "11");
  const auto reads = [](Period period) {
    CsvFile file = CsvFile::parse("sim,start,bytes\na,8. Okt 2026,5\n", "f.csv", "sim").value();
    return read_carrier_usage(file, {}, {}, period).has_value();
  };
  const Filter all_time;
  EXPECT_TRUE(reads({all_time.day_first, all_time.day_last}));
  EXPECT_FALSE(reads({all_time.day_first, kMarch.last}));
  EXPECT_FALSE(reads({kMarch.first, all_time.day_last}));
}

TEST(Reconcile, ASimsSubtotalIsNeverAddedToItsRecords) {
  for (const std::string word : {"Subtotal", "Total(MB)", "** Total **", "Zwischensumme"}) {
    EXPECT_THAT(used("sim,kind,bytes\na,data,2\na,data,3\na," + word + ",5\n", kUndated),
                HasSubstr("f.csv:4: kind: this SIM has both records and a total"));
  }
  EXPECT_THAT(used("sim,kind,bytes\na,Total,5\na,data,5\n", kUndated), HasSubstr("both records and a total"));
  EXPECT_THAT(used("sim,plan,kind,bytes\na,M2M Total,data,5\na,M2M Total,Sum,5\n", kUndated),
              HasSubstr("and a total"));
  EXPECT_THAT(used(fmt::format("sim,kind,bytes\n{0},data,5\n{0},Sum,5\n", kIccid.substr(0, 19)), kUndated),
              HasSubstr("and a total"));
}

TEST(Reconcile, APlanMayHaveTheWordTotalInItsName) {
  EXPECT_EQ(used("sim,plan,bytes\na,Total Connect,2\na,Total Connect,3\n", kUndated), "5");
  EXPECT_EQ(used("sim,plan,bytes\na,Basic,20\na,Total Connect,30\n", kUndated), "50");
}

TEST(Reconcile, NoColumnCountsTwice) {
  const std::string file = "sim,day,bytes\n7,20270301,5\n";
  for (const CarrierColumns& columns : {CarrierColumns{.usage = {"bytes", "Bytes"}},
                                        {.usage = {"bytes", "sim"}},
                                        {.usage = {"bytes", "day"}, .date = "day"}})
    EXPECT_THAT(used(file, columns), HasSubstr("is named twice"));
}

TEST(Reconcile, TheOrderThatIsGivenHoldsForDatesWithPoints) {
  const std::string file = "sim,day,bytes\na,03.12.2027,5\na,12.03.27,70\n";
  EXPECT_EQ(used(file, {.date = "day", .date_order = DateOrder::kMonthFirst}), "5");
  EXPECT_EQ(used(file, {.date = "day", .date_order = DateOrder::kDayFirst}), "70");
}

TEST(Reconcile, AnAmountThatCouldBeThousandsNeedsAnotherCellToSettleIt) {
  for (const char* separator : {",", ";", "\t"}) {
    const auto with = [&](const char* other) {
      return used(fmt::format("sim{0}bytes\na{0}\"750.000\"\na{0}\"{1}\"\n", separator, other));
    };
    EXPECT_THAT(with("1"), HasSubstr("f.csv:2: bytes: '750.000' could be thousands or a fraction"));
    EXPECT_EQ(with("1.250.000"), "2000000");
    EXPECT_EQ(with("1,0"), "750001");
    EXPECT_EQ(with("1250.000"), "2000");
    EXPECT_THAT(with("1 MB"), HasSubstr("is not a number"));
  }
  EXPECT_THAT(used("sim;bytes\na;750.000\na;1.5\na;1,5\n"), HasSubstr("could be thousands"));
  EXPECT_EQ(used("sim;bytes\na;1.0\na;2,0\n"), "3");
  EXPECT_EQ(used("sim,bytes\na,300.000\na,0.5\n", {.unit_bytes = 1e9}), "300500000000");
}

TEST(Reconcile, TotalsHeadersAndFootersAreLeftOutAndCreditsSubtracted) {
  EXPECT_EQ(
      used("note,sim,bytes\n,a,500\nSubtotal,,500\nnote,sim,bytes\n,a,(30)\n,Grand total:,470\nEnd of report",
           {.skip = {"End of report"}}),
      "470");
  EXPECT_EQ(used("sim,bytes\na,-5\n"), "-5");
  EXPECT_THAT(used("sim,bytes\n,5\n"), HasSubstr("f.csv:2: sim: it is empty"));
}

TEST(Reconcile, ASimThatMovedCountsForEachCarOnItsOwnDays) {
  const std::string sims = "car,sim,from,to\n1,a,,2027-03-14\n2,a,2027-03-15,2027-03-20\n";
  const std::string file = "sim,day,bytes\na,2027-03-14,1\na,2027-03-15,20\na,2027-03-21,300\n";
  CarrierUsage usage = usage_in(file, {.date = "day"}, sims).value();
  EXPECT_EQ(usage.by_car[CarId{1}].bytes, 1);
  EXPECT_EQ(usage.by_car[CarId{2}].bytes, 20);
  EXPECT_EQ(usage.without_car["a"].bytes, 300);
  EXPECT_THAT(usage_in(file, {}, sims).error().message,
              HasSubstr("moved between cars, so its rows need days"));
}

TEST(Reconcile, BadFilesGetTheLineAndTheCause) {
  EXPECT_THAT(sims_in("car,sim\n1,a\n2,a\n").error().message,
              HasSubstr("f.csv:3: sim: this SIM already belongs to car 1"));
  const Result<SimMap> doubled = sims_in("car,sim,to,to\n1,a,2027-01-01,2027-01-01\n");
  EXPECT_THAT(doubled ? "" : doubled.error().message, HasSubstr("more than one column 'to'"));
  EXPECT_THAT(used("sim,bytes\na,x\n"), HasSubstr("f.csv:2: bytes"));
  EXPECT_THAT(used("sim;bytes\na;2,774\n"), HasSubstr("give --decimal-mark"));
  EXPECT_THAT(used("sim,bytes\n8.94607E+18,5\n"),
              HasSubstr("f.csv:2: sim: '8.94607E+18' was rewritten as a quantity"));
  EXPECT_THAT(used("sim,kb\na,5\n"), HasSubstr("bytes"));
}

}  // namespace
}  // namespace sidelink::ledger
