// `sidelink recover`: lets the relays catch up without a site that will not be back soon.
#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "cli/operator_files.h"
#include "cli/relay_reports.h"
#include "ledger/replica/replica.h"

namespace sidelink::cli {
namespace {

constexpr Duration kAnswerTimeout = 3s;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kUntilMissed = 3s;  // for 2.5 s, the others still count on a relay that has just stopped

struct Options {
  std::string city = "city.toml";
  std::string identity = "operator-1.key";
  std::vector<uint16_t> without;
  bool accept_loss = false;
  bool none_put_back = false;
  double wait_s = 60;
};

bool is_behind(const RelayReport& report) {
  return report.status &&
         (report.status->shards_caught_up < report.status->shards || report.status->shards_stranded > 0);
}

// A site that answers is only cut off from the others, and may hold entries that they lack.
Result<> check_missing(const std::vector<RelayReport>& reports, SiteId site) {
  const auto report = std::ranges::find(reports, site, &RelayReport::site);
  if (report != reports.end() && report->status)
    return fail("site {} is running; mend its backhaul, or stop it if it must be done without", raw(site));
  return {};
}

// Whatever is written off, an entry is saved only by a majority of its shard's homes.
bool strands_a_shard(const std::vector<RelayReport>& reports) {
  return std::ranges::any_of(
      reports, [](const RelayReport& report) { return report.status && report.status->shards_stranded > 0; });
}

// Only the relays know where the shards are, so each is told. It fails if all refuse.
Result<> tell_all(const ledger::QueryClient& client, const std::vector<RelayReport>& reports,
                  const ledger::WriteOff& order) {
  std::optional<Result<>> outcome;
  for (const RelayReport& report : reports) {
    if (!report.status) continue;
    const Result<> told = client.write_off(report.site, order);
    if (!told) fmt::print(stderr, "site {}: {}\n", raw(report.site), told.error().message);
    if (told || !outcome) outcome = told;
  }
  return outcome.value_or(Result<>());
}

int refuse_loss(const Options& options) {
  fmt::print(
      stderr,
      "Refused: without site {}, more disks would be lost than the ledger covers, so acknowledged bytes "
      "could vanish from the bill. Bring a missing site back with its disk. If that is impossible, add "
      "--accept-loss; bills of open days will then say that they may be low, and exit 1, until `sidelink "
      "ledger doubt` names the last day in doubt.\n",
      fmt::join(options.without, " and site "));
  if (!options.none_put_back)
    fmt::print(stderr,
               "A relay that has restarted can count too, if only a missing site could tell whether its disk "
               "was put back. If you know that no disk or data folder was, add --none-put-back.\n");
  return kExitFailed;
}

Result<int> run(const Options& options) {
  const Result<node::MemberFiles> member = load_writer(options.city, options.identity);
  if (!member) return fail(member.error());
  const ledger::QueryClient client(*member->city, member->identity, kAnswerTimeout);
  std::vector<SiteId> sites(options.without.size());
  std::ranges::transform(options.without, sites.begin(), [](uint16_t site) { return SiteId{site}; });

  std::vector<RelayReport> reports = ask_all_relays(client, *member->city);
  for (const SiteId site : sites) {
    if (const Result<> missing = check_missing(reports, site); !missing) return fail(missing.error());
  }
  if (std::ranges::none_of(reports, [](const RelayReport& report) { return report.status.has_value(); })) {
    fmt::print(stderr, "No relay answers. Start those that you can, with their disks, and run this again.\n");
    return kExitFailed;
  }
  std::this_thread::sleep_for(kUntilMissed);
  ledger::WriteOff order{sites};
  if (options.none_put_back) order.sites.push_back(ledger::kNonePutBack);
  if (const Result<> told = tell_all(client, reports, order); !told) return fail(told.error());
  reports = ask_all_relays(client, *member->city);
  const auto give_up = std::chrono::steady_clock::now() + from_seconds(options.wait_s);
  for (; std::ranges::any_of(reports, is_behind); reports = ask_all_relays(client, *member->city)) {
    if (std::chrono::steady_clock::now() >= give_up) {
      fmt::print(stderr,
                 "Some relays have not caught up yet. They go on trying; `sidelink status` says what "
                 "they wait for.\n");
      return kExitFailed;
    }
    if (!order.loss_accepted && (past_cover(reports) || strands_a_shard(reports))) {
      if (!options.accept_loss) {
        std::ignore = tell_all(client, reports, {});
        return refuse_loss(options);
      }
      order.loss_accepted = node::Clock().wall();
      order.sites = sites;  // the others remember the word
    }
    std::ignore = tell_all(client, reports, order);
    std::this_thread::sleep_for(kPollInterval);
  }
  fmt::print(
      "Every relay that answers has caught up. The disk of site {} counts as lost until that site is back, "
      "with it or with an empty folder, or is retired.\n",
      fmt::join(options.without, " and of site "));
  if (order.loss_accepted)
    fmt::print(
        "Loss was accepted, and bills that it may touch say so until enough disks have returned. "
        "Once `sidelink ledger doubt` has been run, they may say so for good.\n");
  return kExitOk;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--without", options->without, "The missing sites. Each counts as one lost disk")
      ->required()
      ->check(CLI::Range(0, raw(kNoSite) - 1))
      ->delimiter(',');
  app.add_flag("--accept-loss", options->accept_loss,
               "Go on even if more disks are lost than the ledger covers. Bills that it may touch say so");
  app.add_flag("--none-put-back", options->none_put_back,
               "Your word that no relay's disk or data folder was put back to an older copy");
  app.add_option("--city", options->city, "The city file")->capture_default_str();
  app.add_option("--identity", options->identity, "An operator's identity file")->capture_default_str();
  app.add_option("--wait", options->wait_s, "Seconds to wait for the relays to catch up")
      ->check(CLI::Range(1.0, 86'400.0))
      ->capture_default_str();
  return [options] { return run(*options); };
}

const Registration kRegistration({"recover", "Let the ledger catch up without a site that is missing",
                                  "sidelink recover --without 4", define});

}  // namespace
}  // namespace sidelink::cli
