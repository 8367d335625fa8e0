// sidelink ledger reconcile: the ledger against a carrier's file.
#include "cli/ledger_options.h"
#include "ledger/billing/reconcile.h"

namespace sidelink::cli {
namespace {

using namespace ledger;

constexpr uint64_t kUsualRoundingBytes = 1024;

struct Options {
  std::vector<std::string> usage;
  std::string sims;
  CarrierColumns columns;
  std::optional<uint64_t> tolerance_bytes;
  double tolerance_percent = 0.5;
};

template <typename T>
void add_choice(CLI::App& app, const char* name, T& value, const char* help,
                const std::map<std::string, T>& choices) {
  app.add_option(name, value, help)
      ->transform(CLI::Transformer(choices).description(""))
      ->transform(CLI::IsMember(choices));
}

Result<CarrierUsage> read_files(const Options& options, const SimMap& sims, const Period& period) {
  CarrierUsage usage;
  for (const std::string& path : options.usage) {
    const auto is_same = [&](const std::string& other) {
      std::error_code error;
      return std::filesystem::equivalent(path, other, error);
    };
    if (std::ranges::count_if(options.usage, is_same) > 1) return fail("{}: it is given twice", path);
    const Result<CarrierUsage> part = CsvFile::load(path, options.columns.sim).and_then([&](CsvFile file) {
      return read_carrier_usage(file, options.columns, sims, period);
    });
    if (!part) return fail(part.error());
    usage += *part;
  }
  return usage;
}

Result<int> compare_with_carrier(const LedgerOptions& shared, const Options& options) {
  const Result<Filter> filter = filter_of(shared);
  if (!filter) return fail(filter.error());
  const Period period{filter->day_first, filter->day_last};
  const Result<SimMap> sims = CsvFile::load(options.sims, "sim").and_then([&](CsvFile file) {
    return read_sim_map(file, period, options.columns.date_order);
  });
  if (!sims) return fail(sims.error());
  const Result<CarrierUsage> usage = read_files(options, *sims, period);
  if (!usage) return fail(usage.error());
  if (usage->rows_outside_period + usage->rows_of_totals > 0) {
    fmt::print(stderr, "rows left out: {} outside the period; {} of totals or text\n",
               usage->rows_outside_period, usage->rows_of_totals);
  }
  return with_bill(
      shared, {.stream = false, .site = false, .day = false}, [&](WholeBill& bill) -> Result<int> {
        const Result<std::vector<BillLine>> read = bill.lines.all();
        if (!read) return fail(read.error());
        const Tolerance tolerance{options.tolerance_bytes.value_or(kUsualRoundingBytes),
                                  options.tolerance_percent / 100, !options.tolerance_bytes};
        auto [differences, agreeing] = reconcile(*read, *sims, *usage, tolerance, bill.left_out);
        differences.warning = bill.warning;
        const size_t count = differences.rows.size();
        fmt::print(stderr, "cars that agree: {}; differences: {}\n", agreeing, count);
        return print(differences, shared.format).map([&] { return count == 0 ? kExitOk : kExitFailed; });
      });
}

}  // namespace

LedgerAction add_reconcile(CLI::App& parent, LedgerOptions& shared) {
  const auto owned = std::make_shared<Options>();
  Options& options = *owned;
  CLI::App* app = add_action(parent, "reconcile",
                             "List where a carrier's usage differs from the ledger; exits 1 if it does",
                             "usage.csv --sims sims.csv --month 2027-01");
  app->add_option("usage", options.usage, "The carrier's CSV files, which are summed")->required();
  app->add_option("--sims", options.sims,
                  "A CSV with the columns car and sim, and from and to for SIMs that moved")
      ->required();
  app->add_option("--sim-column", options.columns.sim, "The carrier's column of SIMs")->capture_default_str();
  app->add_option("--usage-columns", options.columns.usage,
                  "The carrier's columns of usage, which are summed")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->capture_default_str();
  app->add_option("--date-column", options.columns.date,
                  "The carrier's column of dates, by which rows outside the period are left out; or none. "
                  "A file with other columns needs it");
  app->add_option("--skip", options.columns.skip,
                  "Leave out the carrier's rows that have this cell, in which * stands for any text; repeat "
                  "it for more")
      ->allow_extra_args(false);
  add_choice(*app, "--date-order", options.columns.date_order, "How 01/02/2027 is read, in both files",
             {{"dmy", DateOrder::kDayFirst}, {"mdy", DateOrder::kMonthFirst}});
  add_choice(*app, "--decimal-mark", options.columns.decimal_mark,
             "The carrier's; the other one marks thousands",
             {{"point", DecimalMark::kPoint}, {"comma", DecimalMark::kComma}});
  app->add_option("--unit-bytes", options.columns.unit_bytes, "Bytes in one unit of that usage")
      ->check(between(1, 1e12))
      ->capture_default_str();
  app->add_option("--tolerance-bytes", options.tolerance_bytes,
                  "The rounding allowed for each row that has bytes. By default it is 1024, for one row of "
                  "each car and for each whose amount looks rounded")
      ->check(between(0, 1e12));
  app->add_option("--tolerance-percent", options.tolerance_percent, "Allowed on top of that")
      ->check(between(0, 100))
      ->capture_default_str();
  add_report(*app, shared);
  return {app, [owned, &shared] { return compare_with_carrier(shared, *owned); }};
}

}  // namespace sidelink::cli
