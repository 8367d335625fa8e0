// `sidelink plan`: what each way of repairing would cost a fleet, and gain, in a given cell.
#include <fmt/format.h>

#include "base/file.h"
#include "base/toml_table.h"
#include "cli/command.h"
#include "cli/lab.h"
#include "lab/check/check.h"
#include "lab/cli/progress_line.h"
#include "lab/scenario/file.h"
#include "lab/scenario/trace_file.h"
#include "lab/sim/simulate.h"
#include "ledger/billing/sheet.h"

namespace sidelink::cli {
namespace {

constexpr double kDaysInMonth = 30;
// docs/operations.md has these, under "Sizing a relay's machine".
constexpr double kCarsForEachCore = 7000;
constexpr double kSpareForFailover = 2;
constexpr double kCoresInRelay = 4;
constexpr uint64_t kRelaysMin = 3;

struct Options {
  uint32_t cars = 0;
  double hours = 0;
  double price_per_gb = 0;
  std::vector<double> leg_ms;
  std::vector<std::filesystem::path> cell;
  std::vector<std::filesystem::path> radio;
  int viewers = 1;
  double peak_share = 1;
  int streams = 40;
  int seconds = 60;
  uint64_t seed = 1;
  unsigned threads = 0;
  std::string format = "table";
};

struct Way {
  const char* name;
  bool cellular;
  bool resends;
};
constexpr std::array<Way, 4> kWays{
    {{"none", false, false}, {"cellular", true, false}, {"resends", false, true}, {"both", true, true}}};

struct Outcome {
  double missed_share = 0;
  double bytes_per_viewer_hour = 0;
  double extra_airtime_share = 0;
};

class Scratch {
 public:
  Scratch() : path_((std::filesystem::temp_directory_path() / "sidelink-plan-XXXXXX").string()) {
    if (mkdtemp(path_.data()) == nullptr) path_.clear();
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() {
    std::error_code ignored;
    if (!path_.empty()) std::filesystem::remove_all(path_, ignored);
  }

  std::filesystem::path path() const { return path_; }

 private:
  std::string path_;
};

std::string traces_line(const std::vector<std::filesystem::path>& files) {
  std::vector<std::string> quoted(files.size());
  std::ranges::transform(files, quoted.begin(), [](const auto& file) {
    return toml_quoted(std::filesystem::absolute(file).string());
  });
  return files.empty() ? "" : fmt::format("traces = [{}]\n", fmt::join(quoted, ", "));
}

// Real cars' times, as in scenarios/real-street.toml, but frames of a fixed size. Only
// requests make frames shrink, so a cell too slow for any repair would get the credit for that.
std::string scenario_for(const Options& options) {
  return fmt::format(
      "duration_s = {}\n"
      "[video]\ncapture_ms = 8\nencode_ms = 5.5\ndecode_ms = 2.5\nbuilt_in = true\nadaptive = false\n"
      "[direct]\n{}[cellular]\n{}{}[[convoys]]\ncount = {}\nreceivers = {}\n",
      options.seconds, traces_line(options.radio), traces_line(options.cell),
      options.leg_ms.empty() ? "" : fmt::format("leg_delay_ms = [{}]\n", fmt::join(options.leg_ms, ", ")),
      options.streams, options.viewers);
}

Result<Outcome> simulate(const Options& options, const Way& way, const std::filesystem::path& folder,
                         ProgressLine& progress) {
  const auto scenario = lab::load_scenario(
      folder / "plan.toml",
      {.seed = options.seed, .policy = {.repair = way.cellular}, .direct_resend = way.resends});
  if (!scenario) return fail(scenario.error());
  const auto show = [&](lab::RunTime now) {
    progress.show(fmt::format("{}: {:.0f} s", way.name, to_seconds(now)));
  };
  const auto judged =
      lab::sim::simulate(*scenario, {folder / way.name, options.threads, show}).and_then([&](const auto&) {
        return lab::check::judge(folder / way.name, options.threads);
      });
  if (!judged) return fail(judged.error());
  const auto figure = [&](const char* part, const char* key) {
    const auto& value = judged->summary.at(part).at(key);
    return value.is_number() ? value.get<double>() : 0;
  };
  const double viewer_hours = options.streams * options.viewers * options.seconds / 3600.0;
  return Outcome{figure("frames", "missed_share"), figure("cellular", "bytes") / viewer_hours,
                 figure("direct", "extra_airtime_share")};
}

uint64_t relays_for(const Options& options) {
  const double cores = kSpareForFailover * options.peak_share * options.cars / kCarsForEachCore;
  return std::max(kRelaysMin, static_cast<uint64_t>(std::ceil(cores / kCoresInRelay)));
}

Result<int> plan(const Options& options) {
  if (options.leg_ms.size() == 2 && options.leg_ms[0] > options.leg_ms[1])
    return fail("--leg-ms takes the least delay first, as in 10,25");
  if (options.leg_ms.empty() && options.cell.empty())
    return fail(
        "give the cell's delays: --cell with a trace from `sidelink measure-cell`, or --leg-ms 10,25");
  for (const auto& [files, kind] : {std::pair(options.cell, lab::TraceKind::kCellular),
                                    std::pair(options.radio, lab::TraceKind::kDirect)}) {
    for (const std::filesystem::path& file : files) {
      if (const auto trace = lab::load_trace(file, kind); !trace) return fail(trace.error());
    }
  }
  const Scratch scratch;
  if (scratch.path().empty()) return fail("cannot make a temporary folder: {}", last_error());
  if (const Result<> written = write_file_atomically(scratch.path() / "plan.toml", scenario_for(options));
      !written)
    return fail(written.error());
  ledger::Sheet sheet{.columns = {"repair", "missed_percent", "extra_airtime_percent", "mb_per_car_month",
                                  "gb_per_month", "cost_per_month", "relays"}};
  // A simulation is good for only a few digits.
  const auto figure = [&](double value, int places) {
    return options.format == "table" ? ledger::Cell(fmt::format("{:.{}f}", value, places))
                                     : ledger::Money{value};
  };
  ProgressLine progress;
  for (const Way& way : kWays) {
    const Result<Outcome> outcome = simulate(options, way, scratch.path(), progress);
    if (!outcome) return fail(outcome.error());
    const double car_bytes = outcome->bytes_per_viewer_hour * options.hours * kDaysInMonth;
    const double gigabytes = car_bytes * options.cars / 1e9;
    sheet.rows.push_back({way.name, figure(100 * outcome->missed_share, 1),
                          figure(100 * outcome->extra_airtime_share, 1), figure(car_bytes / 1e6, 0),
                          figure(gigabytes, 1), figure(gigabytes * options.price_per_gb, 0),
                          way.cellular ? relays_for(options) : 0});
  }
  progress.clear();
  const bool is_table = options.format == "table";
  fmt::print("{}", render(sheet, is_table                  ? ledger::Format::kTable
                                 : options.format == "csv" ? ledger::Format::kCsv
                                                           : ledger::Format::kJson));
  if (is_table)
    fmt::print(
        "\nCars use `cellular` by default; `resend = true` adds resends. Each row simulates {} streams for "
        "{} s,\n"
        "each alone on its radio channel. On a crowded one resends gain little. Relays have {} cores each.\n",
        options.streams, options.seconds, kCoresInRelay);
  return kExitOk;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--cars", options->cars, "The fleet's size")->required()->check(CLI::Range(2, 100'000'000));
  app.add_option("--hours", options->hours, "How long each car watches another in a day")
      ->required()
      ->check(CLI::Range(0.001, 24.0));
  app.add_option("--price-per-gb", options->price_per_gb)->required()->check(CLI::Range(0.0, 1e9));
  CLI::Option* cell =
      app.add_option("--cell", options->cell, "Traces of the cell, from `sidelink measure-cell`");
  app.add_option("--leg-ms", options->leg_ms, "Or the least and most delay one way between a car and a relay")
      ->delimiter(',')
      ->expected(2)
      ->check(CLI::Range(0.0, 10'000.0))
      ->excludes(cell);
  app.add_option("--radio", options->radio,
                 "Traces of the radio's losses, in place of the usual 4% with bursts");
  app.add_option("--viewers", options->viewers, "Of each stream")
      ->check(CLI::Range(1, 3))
      ->capture_default_str();
  app.add_option("--peak-share", options->peak_share, "The most of the fleet that is in streams at once")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  app.add_option("--streams", options->streams, "How many to simulate")
      ->check(CLI::Range(1, 600))
      ->capture_default_str();
  app.add_option("--seconds", options->seconds, "How long each of them lasts")
      ->check(CLI::Range(5, 3600))
      ->capture_default_str();
  app.add_option("--seed", options->seed)->capture_default_str();
  app.add_option("--threads", options->threads)->check(CLI::Range(1, 1024));
  app.add_option("--format", options->format)
      ->check(CLI::IsMember({"table", "csv", "json"}))
      ->capture_default_str();
  return [options] { return plan(*options); };
}

const Registration kRegistration({"plan", kPlanSummary,
                                  "sidelink plan --cars 40000 --hours 1 --price-per-gb 2.5 --cell cell.csv",
                                  define});

}  // namespace
}  // namespace sidelink::cli
