// `sidelink role`: the parts of a run, each started on its own, for a run on several machines.
#include "cli/lab.h"
#include "lab/cli/real_time.h"
#include "lab/world/run_records.h"

namespace sidelink::cli {
namespace {

struct RoleArguments {
  RunArguments run;
  std::vector<std::string> relays;
  std::vector<uint32_t> sites;
  std::vector<std::string> streets;
  std::optional<size_t> index;
  std::filesystem::path disks;
  double start_unix_s = 0;
};

Result<std::vector<Address>> parse_addresses(const char* option, const std::vector<std::string>& texts) {
  std::vector<Address> addresses;
  for (const std::string& text : texts) {
    const Result<Address> address = parse_address(text);
    if (!address) return fail("{}: {}", option, address.error().message);
    if (address->port == 0) return fail("{}: {} needs a port other than 0", option, text);
    if (std::ranges::count(addresses, *address) > 0) return fail("{}: {} is given twice", option, text);
    addresses.push_back(*address);
  }
  return addresses;
}

Result<lab::run::MachinePart> read_part(const RoleArguments& arguments, const lab::Scenario& scenario) {
  const auto relays = parse_addresses("--relays", arguments.relays);
  if (!relays) return fail(relays.error());
  const auto streets = parse_addresses("--streets", arguments.streets);
  if (!streets) return fail(streets.error());
  const uint32_t sites = scenario.city.sites;
  if (relays->size() != sites)
    return fail("--relays: {} addresses, but the scenario has {} sites", relays->size(), sites);
  if (arguments.index && *arguments.index >= streets->size())
    return fail("--index: counts from 0, and --streets has {} addresses", streets->size());
  if (streets->size() > scenario.convoy_count())
    return fail("--streets: more machines than the scenario's {} convoys", scenario.convoy_count());
  lab::run::MachinePart part{*relays, arguments.start_unix_s, {}, arguments.disks, *streets, arguments.index};
  for (const uint32_t site : arguments.sites) {
    if (site >= sites) return fail("--sites: there is no site {}; the scenario has {}", site, sites);
    part.sites.push_back(static_cast<SiteId>(site));
  }
  return part;
}

Result<int> play_part(const RoleArguments& arguments) {
  const auto scenario = lab::load_scenario(arguments.run.scenario, arguments.run.overrides);
  if (!scenario) return fail(scenario.error());
  const Result<lab::run::MachinePart> part = read_part(arguments, *scenario);
  if (!part) return fail(part.error());
  lab::run::Options options = arguments.run.options;
  options.part = *part;
  return run_in_real_time(*scenario, options).map([](bool completed) {
    return completed ? kExitOk : kExitInterrupted;
  });
}

Result<int> record_faults(const RunArguments& arguments) {
  const auto scenario = lab::load_scenario(arguments.scenario);
  if (!scenario) return fail(scenario.error());
  const std::filesystem::path& folder = arguments.options.folder;
  const auto info = lab::record::read_run_info(folder);
  if (!info) return fail(info.error());
  if (info->neighbours.size() != scenario->city.sites)
    return fail("{}: {} sites, but the run had {}", arguments.scenario.string(), scenario->city.sites,
                info->neighbours.size());
  const auto recorder = lab::record::Recorder::open(folder, "faults-" + scenario->name, *info);
  if (!recorder) return fail(recorder.error());
  for (const lab::Event& event : scenario->events) lab::record_site_fault(*scenario, event, **recorder);
  return (*recorder)->close().map([] { return kExitOk; });
}

CLI::App& add_part(CLI::App& options, const char* name, const char* summary, RoleArguments& arguments) {
  CLI::App& role = *options.add_subcommand(name, summary);
  add_run_options(role, arguments.run);
  role.add_option("--relays", arguments.relays, "IP:PORT of every site's relay, in order, with commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  role.add_option("--start", arguments.start_unix_s, "When the run starts, in seconds of Unix time")
      ->check(CLI::Range(0.0, 1e10))
      ->required();
  return role;
}

Action define(CLI::App& options) {
  const auto arguments = std::make_shared<RoleArguments>();
  options.require_subcommand(1);

  CLI::App& relays =
      add_part(options, "relays", "Some sites' relays and their faults, until SIGTERM", *arguments);
  relays.add_option("--sites", arguments->sites, "The sites whose relays run here, with commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  relays.add_option("--disks", arguments->disks,
                    "The folder for their disks, if not in --out. It is not emptied");

  CLI::App& streets =
      add_part(options, "streets", "A share of the convoys, their meter and audit", *arguments);
  streets.add_option("--streets", arguments->streets, "IP:PORT of every machine with this role, with commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  streets.add_option("--index", arguments->index, "Which of those this is, from 0")->required();
  add_street_options(streets, arguments->run.options);

  CLI::App* faults = options.add_subcommand("faults", "Add faults that were done by hand to a run's records");
  faults->footer("Example:\n  sidelink role faults what-was-done.toml --out out");
  faults->add_option("scenario", arguments->run.scenario, "A scenario whose events say what was done")
      ->required();
  faults->add_option("--out", arguments->run.options.folder, "The folder of a finished role")->required();

  CLI::App* worker = options.add_subcommand("worker")->group("")->allow_extras();
  return [arguments, faults, worker]() -> Result<int> {
    if (worker->parsed())
      return lab::run::serve_parent().map([](bool finished) { return finished ? kExitOk : kExitFailed; });
    return faults->parsed() ? record_faults(arguments->run) : play_part(*arguments);
  };
}

const Registration kRegistration(
    {"role", kRoleSummary,
     "start=$(($(date +%s) + 10)) relays=127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402\n"
     "  sidelink role relays scenarios/street.toml --out out/a --relays $relays --start $start --sites 0,1,2 "
     "&\n"
     "  sidelink role streets scenarios/street.toml --out out/b --relays $relays --start $start \\\n"
     "      --streets 127.0.0.1:7399 --index 0",
     define});

}  // namespace
}  // namespace sidelink::cli
