// sidelink ledger: the bill. Its subcommands are in the files ledger_*.cpp.
#include <malloc.h>

#include "cli/ledger_options.h"
#include "cli/progress_line.h"

namespace sidelink::cli {
namespace {

using namespace ledger;

// Each of malloc's arenas keeps the most that its threads have held. With one for each thread, a bill would
// hold a slice in each, however few it reads at once.
constexpr int kArenasMax = 8;

struct Options : LedgerOptions {
  std::vector<std::string> by = {"car"};
  std::optional<double> price;
  bool video = false;
  double budget_percent = 8;
};

// Nothing unless they are sure. The rest of the bill can do without them.
std::optional<StreamCosts> read_stream_costs(LedgerOptions options, const Grouping& shown) {
  StreamCosts costs(shown, options.car ? std::optional(CarId{*options.car}) : std::nullopt,
                    options.site ? std::optional(SiteId{*options.site}) : std::nullopt);
  options.car.reset();
  options.site.reset();
  options.names_sites = false;
  options.lines_max = kStreamCostLinesMax;
  const auto add = [&](const BillLine& line) {
    costs.add(line);
    return Result<>();
  };
  const Result<int> code = with_bill(options, costs.grouping(), [&](WholeBill& bill) {
    return bill.lines.for_each(add).map([] { return kExitOk; });
  });
  if (code && *code == kExitOk) {
    costs.finish();
    return costs;
  }
  fmt::print(
      stderr,
      "sidelink: cap_used_share and cars' costs are left empty, for want of a sure bill of all streams{}\n",
      code ? "" : ": " + code.error().message);
  return {};
}

Result<int> show_bill(const Options& options) {
  const auto by = [&](const char* field) { return std::ranges::count(options.by, field) > 0; };
  const Grouping grouping{by("car"), by("stream"), by("site"), by("day"), by("month")};
  StatementForm form{
      .grouping = grouping,
      .price_per_gb = options.price,
      .budget_share = options.video ? std::optional(options.budget_percent / 100) : std::nullopt,
      .one_car = options.car ? std::optional(CarId{*options.car}) : std::nullopt,
      .one_site = options.site.has_value()};
  const std::optional<StreamCosts> costs =
      form.needs_costs() ? read_stream_costs(options, grouping) : std::nullopt;
  if (costs) form.costs = &*costs;
  return with_bill(options, grouping, [&](WholeBill& bill) {
    return print(bill, form, options.format).map([&] {
      if (const uint64_t legs = bill.lines.total().disputed; legs > 0 && !options.video)
        fmt::print(stderr,
                   "sidelink: cars and relays disagree widely on {} legs; see the column 'disputed'\n", legs);
      return kExitOk;
    });
  });
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_report(app, *options);
  app.add_option("--by", options->by, "One line for each of these, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"car", "stream", "site", "day", "month"}))
      ->capture_default_str();
  app.add_option("--car", options->car, "Only this car");
  app.add_option("--stream", options->stream, "Only this stream");
  CLI::Option* site = app.add_option("--site", options->site, "Only this site");
  app.add_option("--price-per-gb", options->price, "Add the cost, at this price for 10^9 bytes")
      ->check(between(0, 1e9));
  CLI::Option* video = app.add_flag(
      "--video", options->video,
      "Show missed frames and their main cause, the share of the cap used and the cost of a rescued frame");
  app.add_option("--budget-percent", options->budget_percent, "The cap that the cars keep to")
      ->check(between(0.1, 100))
      ->needs(video)
      ->capture_default_str();
  app.require_subcommand(0, 1);
  const std::vector<LedgerAction> actions{add_reconcile(app, *options), add_close(app, *options),
                                          add_backup(app, *options), add_restore(app, *options),
                                          add_doubt(app, *options)};

  // A filter that is meant for the bill would quietly make a backup or a comparison partial.
  for (const LedgerAction& action : actions)
    action.app->excludes(site)->excludes(app.get_option("--car"))->excludes(app.get_option("--stream"));
  return [=]() -> Result<int> {
    mallopt(M_ARENA_MAX, kArenasMax);
    const ProgressLine progress;
    for (const LedgerAction& action : actions) {
      if (action.app->parsed()) return action.run();
    }
    return show_bill(*options);
  };
}

const Registration registration({"ledger",
                                 "Cellular bytes and their cost, by car, stream, site, day or month",
                                 "sidelink ledger --month 2027-01 --by car --price-per-gb 2.5 --format csv",
                                 define});

}  // namespace
}  // namespace sidelink::cli
