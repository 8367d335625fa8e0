// `sidelink apply`: delivers the city file, the settings and the credentials of the fleet's folder.
#include "cli/fleet_options.h"
#include "fleet/following.h"
#include "fleet/publishing.h"
#include "fleet/survey.h"
#include "ledger/service/query_client.h"

namespace sidelink::cli {
namespace {

using fleet::Part;
using Lapsed = ledger::QueryClient::Lapsed;

constexpr Duration kAnswerWait = 3s;

struct Options {
  std::filesystem::path folder;
  bool dry_run = false;
  bool overwrite = false;
  double timeout_s = 600;
};

fleet::Depots depots_of(const wire::City& city, const ledger::QueryClient& client, Lapsed lapsed) {
  fleet::Depots depots;
  for (const wire::Site& site : city.sites) {
    if (!city.trust.revoked(wire::Role::kRelay, raw(site.id), site.key_serial))
      depots[site.id] = client.depot(site.id, lapsed);
  }
  return depots;
}

void print_plan(const fleet::Publication& made, const fleet::Fleetwide& relays) {
  const std::vector<fleet::Stamps>& at_relays = relays.stamps;
  for (const auto& edition : made.editions()) {
    if (!edition) continue;
    const fleet::Head& head = edition->head;
    const auto lacking = std::ranges::count_if(
        at_relays, [&](const auto& each) { return each[raw(head.part)] != head.stamp; });
    fmt::print("{}: version {}, {}\n", name_of(head.part), head.stamp.version,
               lacking == 0
                   ? "no change"
                   : fmt::format("new to {} of the {} relays that answer", lacking, at_relays.size()));
    if (lacking == 0 || head.part > Part::kSettings) continue;
    const std::vector<std::string> lines = head.part == Part::kCity
                                               ? fleet::describe_news(made.city().trust, relays.records)
                                               : fleet::describe(*made.settings());
    for (const std::string& line : std::span(lines).first(std::min(lines.size(), fleet::kListedMax)))
      fmt::print("  {}\n", line);
    if (lines.size() > fleet::kListedMax) fmt::print("  and {} more\n", lines.size() - fleet::kListedMax);
  }
  std::fflush(stdout);
}

// A key may be stolen on the day that the folder is lost, so even an older folder's revocations go out.
Error refuse_older(const wire::City& city, const fleet::Survey& survey, bool dry_run) {
  if (!dry_run)
    fmt::print("{} of {} relays have this folder's revocations.\n", survey.give_records(city.trust),
               city.sites.size());
  return {
      "the relays have something newer than this folder, so nothing but its revocations is applied. Use the "
      "folder that was last applied. If that is lost, `sidelink apply --overwrite` keeps the relays' "
      "revocations, and replaces the rest with this folder's"};
}

int report(const std::map<SiteId, std::string>& lacking, size_t relays) {
  for (const auto& [site, cause] : lacking) fmt::print("site {}: {}\n", raw(site), cause);
  fmt::print("{} of {} relays have everything.{}\n", relays - lacking.size(), relays,
             lacking.empty() ? "" : " Those that have it go on offering it to the others.");
  return lacking.empty() ? kExitOk : kExitFailed;
}

// The files are read while the relays answer.
Result<fleet::Editions> publish(const Options& options, fleet::Survey& survey, bool& any_answers) {
  std::optional made(fleet::Publication::read(options.folder, options.overwrite));
  if (!*made) return fail(made->error());
  const fleet::Fleetwide relays = survey.compare_with((*made)->city());
  any_answers = !relays.stamps.empty();
  const Result<wire::Slips> told = options.overwrite ? survey.newest_sites() : wire::Slips();
  if (!told) return fail("the relays' sites cannot be read, so run this again: {}", told.error().message);
  if (const Result<> whole = fleet::check_has_all((*made)->city(), *told); !whole) return fail(whole.error());
  if (relays.city_is_ahead && options.overwrite && !options.dry_run) {
    made.reset();
    made.emplace(fleet::catch_up(options.folder, relays.records, relays.city_version_max).and_then([&] {
      return fleet::Publication::read(options.folder, true);
    }));
    if (!*made) return fail(made->error());
  }
  fleet::Publication& files = **made;
  files.sign(relays.stamps, *told);
  if (!options.overwrite && (relays.city_is_ahead || files.is_behind()))
    return fail(refuse_older(files.city(), survey, options.dry_run));
  if (any_answers) print_plan(files, relays);
  return (options.dry_run ? Result<>() : files.remember()).map([&] { return files.editions(); });
}

Result<int> run(const Options& options) {
  const Result<fleet::Courier> courier = fleet::courier_of(options.folder);
  if (!courier) return fail(courier.error());
  const ledger::QueryClient client(courier->city, courier->identity, kAnswerWait);
  fleet::Survey survey(depots_of(courier->city, client, Lapsed::kRefused));
  const fleet::Depots depots = depots_of(courier->city, client, Lapsed::kServed);
  bool any_answers = false;
  const Result<fleet::Editions> editions = publish(options, survey, any_answers);
  if (!editions) return fail(editions.error());
  if (!options.dry_run)
    return report(fleet::deliver(*editions, depots, from_seconds(options.timeout_s)), depots.size());
  if (!any_answers) fmt::print("The files are sound, and no relay answers.\n");
  return any_answers ? kExitOk : kExitFailed;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_fleet_option(app, options->folder);
  app.add_flag("--dry-run", options->dry_run, "Only show what would change");
  app.add_flag("--overwrite", options->overwrite,
               "Go on from this folder although the relays have something newer");
  app.add_option("--timeout", options->timeout_s, "Seconds to follow the change")
      ->check(CLI::Range(1.0, 86'400.0))
      ->capture_default_str();
  return [options] { return run(*options); };
}

const Registration kRegistration(
    {"apply", "Deliver the city file, settings and credentials; exit 1 unless all relays have them",
     "sidelink apply --fleet fleet", define});

}  // namespace
}  // namespace sidelink::cli
