// `sidelink status`: asks every relay in the city how it is doing.
#include <fmt/format.h>

#include <set>

#include "cli/command.h"
#include "cli/operator_files.h"
#include "cli/relay_troubles.h"
#include "cli/sureness.h"
#include "console/diagnosis.h"
#include "fleet/amounts.h"
#include "ledger/billing/sheet.h"
#include "ledger/query/read.h"
#include "node/service/clock_monitor.h"

namespace sidelink::cli {
namespace {

using Json = nlohmann::json;

struct Options {
  std::string city = "city.toml";
  std::string identity = "operator-1.key";
  std::string format = "table";
  double timeout_s = 3;
};

void print_advice(const std::vector<RelayReport>& reports, const wire::City& city) {
  std::set<uint16_t> missing;
  for (const RelayReport& report : reports) {
    if (report.status) missing.insert(report.status->missing.begin(), report.status->missing.end());
  }
  for (const RelayReport& report : reports) {
    if (report.status && missing.erase(raw(report.site)) > 0)
      fmt::print(
          "Site {} is running, but relays that need it cannot reach it. Check the backhaul, and that all run "
          "the same release.\n",
          raw(report.site));
  }
  const std::vector<const node::RelayStatus*> answered = console::statuses_of(reports);
  for (const RelayReport& report : reports) {
    if (!report.status && console::is_heard(report.site, answered))
      fmt::print("Site {} is running, since other relays hear it. Check its load and its query port.\n",
                 raw(report.site));
  }
  if (!missing.empty()) {
    fmt::print("The ledger cannot be sure without site {}. Start it, with its disk if it has one.\n",
               fmt::join(missing, " and site "));
    if (past_cover(reports)) {
      fmt::print(
          "Keep those disks: too many others are lost or have nobody to vouch for them, so those may have "
          "the only copies of some entries. See \"Doing without a site\" in docs/ledger.md.\n");
    } else {
      fmt::print(
          "If it cannot be back soon, and no relay's disk was put back to an older copy, count its disk as "
          "lost:\n"
          "  sidelink recover --without {}\n",
          fmt::join(missing, ","));
    }
  }
  // A relay cannot read its file after a power cut until it can write it.
  const auto is_behind = [](const RelayReport& report) {
    return report.status && !report.status->disk_failing &&
           report.status->shards_caught_up < report.status->shards;
  };
  for (const RelayReport& report : reports) {
    if (report.status && report.status->file_damaged) {
      fmt::print(
          "Site {} has a damaged ledger.db, which it rebuilds once enough other relays have sound ones. If "
          "they have not, stop it and run `sidelink ledger restore` on its folder.\n",
          raw(report.site));
      continue;
    }
    if (report.status && report.status->day_files_lacking > 0)
      fmt::print(
          "Site {} has damaged or missing files in `days`, which it fetches from the other relays. If none "
          "has "
          "them, stop one and run `sidelink ledger restore` on its folder, with those days' archives or a "
          "backup.\n",
          raw(report.site));
    if (!report.status || !report.status->disk_failing) continue;
    fmt::print(
        "Site {} cannot use its disk, which may be full. Free space there or mend it, and keep ledger.db.\n",
        raw(report.site));
    if (std::ranges::any_of(reports, is_behind))
      fmt::print(
          "Others may wait for it, and the ledger be unsure meanwhile. If that takes long, stop that relay "
          "and run `sidelink status` again.\n");
  }
  if (city.homes_per_domain >= ledger::layout_of(city).majority(0))
    fmt::print("One failure domain may still hold most of a shard's homes: leave `homes_per_domain` out.\n");
}

// Only a relay that has those settings knows their version. The rank of others is their date, unless release
// 0.6.0 made them.
std::string name_settings(uint32_t rank, const std::vector<RelayReport>& reports) {
  constexpr uint32_t kDateMin = 1'000'000'000;
  if (rank == 0) return "no settings";
  for (const RelayReport& report : reports) {
    if (report.status && report.status->settings_rank == rank && report.status->editions.contains("settings"))
      rank = report.status->editions.at("settings").first;
  }
  return rank < kDateMin ? fmt::format("version {} of the settings", rank)
                         : "the settings of " + node::text_of(WallTime(std::chrono::seconds(rank)));
}

// Each relay counts its own part of the city's cars.
void print_cars(const std::vector<RelayReport>& reports) {
  std::map<std::string, uint64_t> by_version;
  std::map<uint32_t, uint64_t> by_settings;
  uint64_t expiring = 0;
  for (const RelayReport& report : reports) {
    if (!report.status) continue;
    for (const auto& [version, cars] : report.status->cars_by_version) by_version[version] += cars;
    for (const auto& [version, cars] : report.status->cars_by_settings) by_settings[version] += cars;
    if (report.status->settings_rank > 0) by_settings.try_emplace(report.status->settings_rank);
    expiring += report.status->cars_expiring;
  }
  const bool partial = std::ranges::any_of(
      reports, [](const RelayReport& report) { return !report.status || !report.status->cars_counted; });
  const char* bound = partial ? "at least " : "";
  for (const auto& [version, cars] : by_version)
    fmt::print("Cars seen with version {}: {}{}\n", version, bound, cars);
  for (const auto& [rank, cars] : by_settings) {
    if (by_settings.rbegin()->first > 0)
      fmt::print("Cars seen with {}: {}{}\n", name_settings(rank, reports), bound, cars);
  }
  if (expiring > 0)
    fmt::print("Cars that expire soon: {}{}; `sidelink expiring` lists them\n", bound, expiring);
}

// By the relay that has read it last.
void print_month(const std::vector<RelayReport>& reports) {
  const node::MonthReport* month = console::newest_month(console::statuses_of(reports));
  if (month == nullptr) return;
  if (month->began_s == 0) return fmt::print("No relay has yet read this month's spending.\n");
  const auto bytes = [](int64_t count) { return fleet::text_of_bytes(static_cast<double>(count)); };
  fmt::print("Spent this month, as of {:.0f} s ago: {}\n", month->age_s, bytes(month->spent));
  for (const auto& [name, limit, spent, excess_max] : month->limits)
    fmt::print(
        "  {}: {} of {} ({:.0f}%){}\n", name, bytes(spent), bytes(limit),
        100 * static_cast<double>(spent) / static_cast<double>(limit),
        spent >= limit ? ", so its repairs have stopped" : ", which it can pass by " + bytes(excess_max));
  if (month->cars_near_limit > 0)
    fmt::print("  cars past 80% of their own limits: {}, of which {} have stopped\n", month->cars_near_limit,
               month->cars_at_limit);
}

void print_car_twins(const std::vector<RelayReport>& reports) {
  std::set<uint32_t> cars;
  for (const RelayReport& report : reports) {
    if (report.status) cars.insert(report.status->car_twins.begin(), report.status->car_twins.end());
  }
  for (const uint32_t car : cars)
    fmt::print("Two cars are using the key of car {0}. Run `sidelink revoke car {0}`, and enrol each anew.\n",
               car);
}

void print_table(const std::vector<RelayReport>& reports) {
  ledger::Sheet sheet{.columns = {"site", "state", "cars", "streams", "datagrams/s", "cpu", "hold p99",
                                  "peers", "caught up", "unsaved", "city", "version"}};
  for (const RelayReport& report : reports) {
    auto& row =
        sheet.rows.emplace_back(std::vector<ledger::Cell>{uint64_t{raw(report.site)}, report.state()});
    if (const auto& is = report.status)
      row.insert(row.end(),
                 {is->cars, is->streams, static_cast<uint64_t>(is->datagrams_per_s),
                  fmt::format("{:.1f}%", is->cpu_share * 100), fmt::format("{:.2f} ms", is->hold_ms_p99),
                  fmt::format("{}/{}", is->peers_reachable, is->peers),
                  fmt::format("{}/{}{}", is->shards_caught_up, is->shards, is->moving ? " moving" : ""),
                  is->entries_waiting, uint64_t{is->city_version}, is->version});
    row.resize(sheet.columns.size());
  }
  fmt::print("{}", ledger::render(sheet, ledger::Format::kTable));
  print_cars(reports);
  print_month(reports);
  print_car_twins(reports);
  for (const RelayReport& report : reports)
    if (!report.ready()) fmt::print("site {}: {}\n", raw(report.site), report.reason());
}

void print_json(const std::vector<RelayReport>& reports) {
  Json all = Json::array();
  for (const RelayReport& report : reports) {
    Json& item = all.emplace_back(report.status ? Json(*report.status) : Json::object());
    item.update({{"site", raw(report.site)}, {"state", report.state()}, {"trouble", report.reason()}});
  }
  fmt::print("{}\n", all.dump(2, ' ', false, Json::error_handler_t::replace));
}

// Relays that are all ready may still have lost entries. It waits for no relay a second time.
Result<Verdict> judge_the_ledger(const Options& options, const node::MemberFiles& member,
                                 const std::vector<RelayReport>& reports) {
  const ledger::QueryClient client(*member.city, member.identity);
  const ledger::AskSite ask = client.ask();
  const auto ask_if_up = [&](SiteId site, const ledger::Question& question) -> Result<ledger::Answer> {
    const auto report = std::ranges::find(reports, site, &RelayReport::site);
    if (report != reports.end() && !report->status) return fail(report->status.error());
    return ask(site, question);
  };
  return judge(witnesses_of(options.city, member.identity.credential), for_a_glance(client.layout()),
               ask_if_up, {}, Purpose::kGlance);
}

// Says whether the relays know of no loss that needs the operator. The exit code speaks only of them, so it
// is the same on every machine.
bool print_doubts(const Result<Verdict>& verdict, std::FILE* out) {
  if (!verdict) {
    fmt::print(out, "No bill of the whole fleet can be read now, since {}\n", verdict.error().message);
    return false;
  }
  if (const Result<> alike = verdict->closed_alike(); !alike && verdict->warning().empty())
    fmt::print(out, "For one day, {}\n", alike.error().message);
  if (const std::string warning = verdict->warning(); !warning.empty())
    fmt::print(out, "{}: {}\n",
               verdict->needs_the_operator()
                   ? "Bills are in doubt"
                   : "Some earlier days stay in doubt, which needs nothing from you",
               warning);
  return !verdict->recorded.endless;
}

// Relays that can repair nothing are all ready. Says whether repairs reach cars, as far as that can be known.
bool print_stopped_repairs(const std::vector<RelayReport>& reports, std::FILE* out) {
  const std::vector<const node::RelayStatus*> relays = console::statuses_of(reports);
  auto found = relays.size() == reports.size() ? console::find_cut(relays) : std::nullopt;
  if (!found) found = console::find_useless_repairs(relays);
  if (found) fmt::print(out, "{} {}\n", found->what, found->advice);
  return !found;
}

Result<int> run(const Options& options) {
  const Result<node::MemberFiles> member = load_operator(options.city, options.identity);
  if (!member) return fail(member.error());
  const std::shared_ptr<const wire::City>& city = member->city;

  const ledger::QueryClient client(*city, member->identity, from_seconds(options.timeout_s));
  std::vector<RelayReport> reports = ask_all_relays(client, *city);
  add_troubles(reports, *city, std::filesystem::path(options.city).parent_path());
  (options.format == "json" ? print_json : print_table)(reports);
  if (options.format != "json") print_advice(reports, *city);
  std::FILE* remarks = options.format == "json" ? stderr : stdout;
  const bool reached = print_stopped_repairs(reports, remarks);
  const bool sound = print_doubts(judge_the_ledger(options, *member, reports), remarks);
  return reached && sound && std::ranges::all_of(reports, &RelayReport::ready) ? kExitOk : kExitFailed;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--city", options->city, "The city file")->capture_default_str();
  app.add_option("--identity", options->identity, "An operator's identity file")->capture_default_str();
  app.add_option("--format", options->format)->check(CLI::IsMember({"table", "json"}))->capture_default_str();
  app.add_option("--timeout", options->timeout_s, "Seconds to wait for a relay")
      ->check(CLI::Range(0.1, 600.0))
      ->capture_default_str();
  return [options] { return run(*options); };
}

const Registration kRegistration({"status",
                                  "Show every relay's health, load and catch-up; exit 1 unless all are ready",
                                  "sidelink status --city fleet/city.toml --identity fleet/operator-1.key",
                                  define});

}  // namespace
}  // namespace sidelink::cli
