// `sidelink apply`: delivers the city file, the settings and the credentials of the fleet's folder.
#include <future>

#include "cli/apply_settings.h"
#include "cli/fleet_options.h"
#include "cli/operator_files.h"
#include "fleet/fleet_folder.h"
#include "fleet/following.h"
#include "fleet/overwriting.h"
#include "fleet/sites_file.h"
#include "fleet/survey.h"
#include "ledger/service/query_client.h"

namespace sidelink::cli {
namespace {

using fleet::Part;
using Lapsed = ledger::QueryClient::Lapsed;

constexpr Duration kAnswerWait = 3s;

using Options = ApplyOptions;

fleet::Depots depots_of(const wire::City& city, const ledger::QueryClient& client, Lapsed lapsed) {
  fleet::Depots depots;
  for (const auto* sites : {&city.sites, &city.retired}) {
    for (const wire::Site& site : *sites) depots[site.id] = client.depot(site.id, lapsed);
  }
  return depots;
}

bool is_revoked(const wire::City& city, SiteId site) {
  return city.trust.revoked(wire::Role::kRelay, raw(site), city.find_relay(site)->key_serial);
}

size_t half_of_the_relays(const wire::City& city) {
  const auto counts = [&](const wire::Site& site) { return !is_revoked(city, site.id); };
  return std::max<size_t>((std::ranges::count_if(city.sites, counts) + 1) / 2, 1);
}

// A site whose key the folder has revoked still counts if its relay answers with a newer one.
fleet::Depots depots_that_count(const wire::City& city, const ledger::QueryClient& client,
                                fleet::Survey& survey) {
  fleet::Depots depots = depots_of(city, client, Lapsed::kServed);
  std::erase_if(depots, [&](const auto& each) {
    return is_revoked(city, each.first) && !survey.has_answered(each.first);
  });
  for (const wire::Site& site : city.sites) {
    if (!depots.contains(site.id))
      fmt::print(
          "site {0} is left out, since its relay is revoked. `sidelink rotate relay {0}` gives it new "
          "keys.\n",
          raw(site.id));
  }
  return depots;
}

// One whose software is unaltered then sends its cars away. Nothing that it says is believed.
void tell_revoked_relays(const fleet::Courier& courier) {
  wire::City lenient = courier.city;
  lenient.trust = wire::Trust(courier.city.trust.root());
  for (const Bytes& record : courier.city.trust.key_records()) lenient.trust.apply_revocations(record);
  const ledger::QueryClient client(lenient, courier.identity, kAnswerWait);
  fleet::Depots depots = depots_of(lenient, client, Lapsed::kServed);
  std::erase_if(depots, [&](const auto& each) { return !is_revoked(courier.city, each.first); });
  fleet::give_revocations(courier.city.trust, courier.earlier_keys, depots);
}

void print_plan(const fleet::Publication& made, const fleet::Fleetwide& relays) {
  const std::vector<fleet::EditionIds>& at_relays = relays.edition_ids;
  for (const auto& edition : made.editions()) {
    if (!edition) continue;
    const fleet::Head& head = edition->head;
    const auto lacking =
        std::ranges::count_if(at_relays, [&](const auto& each) { return each[raw(head.part)] != head.id; });
    fmt::print("{}: version {}, {}\n", name_of(head.part), head.id.version,
               lacking == 0
                   ? "no change"
                   : fmt::format("new to {} of the {} relays that answer", lacking, at_relays.size()));
    if (lacking == 0 || head.part > Part::kSettings) continue;
    print_some(head.part == Part::kCity ? fleet::describe_news(made.city().trust, relays.records)
                                        : fleet::describe(*made.settings()));
  }
  std::fflush(stdout);
}

void name_lacking(const std::map<SiteId, std::string>& lacking, const wire::City& city) {
  for (const auto& [site, cause] : lacking) {
    fmt::print("site {}: {}\n", raw(site), cause);
    if (city.find(site) == nullptr)
      fmt::print("  It is retired, and counts until `sidelink revoke relay {}`.\n", raw(site));
  }
}

// A key may be stolen on the day that the folder is lost or a file is mistyped, so revocations go out
// whatever is refused.
void give_only_revocations(const fleet::Courier& courier, const ledger::QueryClient& client,
                           fleet::Survey& survey) {
  const fleet::Depots depots = depots_that_count(courier.city, client, survey);
  const auto lacking = fleet::give_revocations(courier.city.trust, courier.earlier_keys, depots);
  name_lacking(lacking, courier.city);
  fmt::print("{} of {} relays have this folder's revocations.\n", depots.size() - lacking.size(),
             depots.size());
  std::fflush(stdout);
}

int report(const std::map<SiteId, std::string>& lacking, size_t relays, const wire::City& city) {
  if (relays == 0) {
    fmt::print("Every relay is revoked, so nothing was delivered.\n");
    return kExitFailed;
  }
  name_lacking(lacking, city);
  fmt::print("{} of {} relays have everything.{}\n", relays - lacking.size(), relays,
             lacking.empty() ? "" : " Those that have it go on offering it to the others.");
  return lacking.empty() ? kExitOk : kExitFailed;
}

struct Published {
  wire::City city;
  fleet::Editions editions;
};

// The files are read while the relays answer.
Result<Published> publish(const Options& options, fleet::Survey& survey,
                          const fleet::SettingsAtRelays& settings, bool& any_answers) {
  std::optional made(fleet::Publication::read(options.folder, options.overwrite));
  if (!*made) return fail(made->error());
  fleet::Fleetwide relays = survey.compare_with((*made)->city(), (*made)->city_applied());
  for (fleet::EditionIds& each : relays.edition_ids) {
    if (settings.revoked.contains(each[raw(Part::kSettings)].digest)) each[raw(Part::kSettings)] = {};
  }
  any_answers = !relays.edition_ids.empty();
  Result<fleet::Told> told = options.overwrite ? fleet::read_told(survey, settings.date_max) : fleet::Told();
  if (!told) return fail(told.error());
  told->has_revoked_settings = !settings.revoked.empty();
  if (const Result<> whole = fleet::check_has_all((*made)->city(), told->sites, relays.records); !whole)
    return fail(whole.error());
  if (options.overwrite && any_answers && !options.dry_run) {
    made.reset();
    made.emplace(
        fleet::catch_up(options.folder, survey, relays, told->sites).and_then([&](const auto& lines) {
          for (const std::string& line : lines) fmt::print("{}\n", line);
          return fleet::Publication::read(options.folder, true);
        }));
    if (!*made) return fail(made->error());
  }
  fleet::Publication& files = **made;
  files.sign(relays.edition_ids, *told);
  if (!options.overwrite && relays.is_guess && !files.is_behind())
    return fail(
        "the relays have other sites than this folder, and nothing shows that it comes from their version {} "
        "of the city file, so nothing but its revocations is applied. If no other folder has been applied "
        "since this one, run `sidelink apply --overwrite`",
        relays.city_version_max);
  if (!options.overwrite && (relays.city_is_ahead || files.is_behind()))
    return fail(
        "the relays have something newer than this folder, so nothing but its revocations is applied. Use "
        "the "
        "folder that was last applied. If that is lost, `sidelink apply --overwrite` keeps the relays' "
        "revocations and members, and replaces the rest with this folder's");
  fleet::warn_of_weak_spots(files.city());
  for (const auto& [digest, signer] : settings.revoked)
    fmt::print("The relays' settings are by operator {}, whose key is revoked. This folder's replace them.\n",
               signer);
  if (any_answers) print_plan(files, relays);
  return (options.dry_run || !any_answers ? Result<>() : files.remember()).map([&] {
    return Published{files.city(), files.editions()};
  });
}

Result<int> run_as_operator(const Options& options) {
  const Result<node::MemberFiles> member = load_writer(options.folder / fleet::kCityName, options.identity);
  if (!member) return fail(member.error());
  const wire::City& city = *member->city;
  const ledger::QueryClient client(city, member->identity, kAnswerWait);
  fleet::Survey survey(depots_of(city, client, Lapsed::kRefused), {}, half_of_the_relays(city));
  if (std::ranges::none_of(city.sites,
                           [&](const wire::Site& site) { return survey.has_answered(site.id); })) {
    fmt::print("No relay answers, or this key is revoked, so nothing was applied.\n");
    return kExitFailed;
  }
  const auto edition = publish_as_operator(options, survey, member->identity, city.trust);
  if (!edition) return fail(edition.error());
  if (!*edition) return kExitOk;
  fleet::Editions editions;
  editions[raw(Part::kSettings)] = std::make_shared<const fleet::Edition>(**edition);
  const fleet::Depots depots = depots_that_count(city, client, survey);
  return report(fleet::deliver(editions, depots, from_seconds(options.timeout_s)), depots.size(), city);
}

Result<int> run(const Options& options) {
  if (!options.identity.empty()) return run_as_operator(options);
  const Result<fleet::Courier> courier = fleet::courier_of(options.folder);
  if (!courier) return fail(courier.error());
  const ledger::QueryClient client(courier->city, courier->identity, kAnswerWait);
  fleet::Survey survey(depots_of(courier->city, client, Lapsed::kRefused),
                       depots_of(courier->city, client, Lapsed::kServed), half_of_the_relays(courier->city));
  std::future<void> telling;
  if (!options.dry_run) telling = std::async(std::launch::async, tell_revoked_relays, std::cref(*courier));
  bool any_answers = false;
  const auto settings = fleet::read_settings_at(survey, courier->city.trust);
  const Result<bool> taken =
      settings.and_then([&](const auto& theirs) { return take_later_settings(options, theirs); });
  if (taken && *taken && options.dry_run) return kExitOk;
  const Result<Published> made =
      taken.and_then([&](bool) { return publish(options, survey, *settings, any_answers); });
  if ((!made || !any_answers) && !options.dry_run) give_only_revocations(*courier, client, survey);
  if (!made) return fail(made.error());
  if (!options.dry_run && any_answers) {
    const fleet::Depots depots = depots_that_count(made->city, client, survey);
    return report(fleet::deliver(made->editions, depots, from_seconds(options.timeout_s)), depots.size(),
                  made->city);
  }
  if (!any_answers) fmt::print("The files are sound, and no relay answers.\n");
  return any_answers ? kExitOk : kExitFailed;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_fleet_option(app, options->folder);
  app.add_option("--identity", options->identity,
                 "An operator's key file: apply only settings.toml, without fleet.key");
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
