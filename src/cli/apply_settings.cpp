#include "cli/apply_settings.h"

#include <fmt/format.h>

#include "fleet/fleet_folder.h"
#include "fleet/sites_file.h"

namespace sidelink::cli {

void print_some(const std::vector<std::string>& lines) {
  for (const std::string& line : std::span(lines).first(std::min(lines.size(), fleet::kListedMax)))
    fmt::print("  {}\n", line);
  if (lines.size() > fleet::kListedMax) fmt::print("  and {} more\n", lines.size() - fleet::kListedMax);
}

// Later settings under the fleet's key show that the fleet's folder is an old copy, which must stay refused.
Result<bool> take_later_settings(const ApplyOptions& options, const fleet::SettingsAtRelays& at_relays) {
  if (!at_relays.newest || options.overwrite) return false;
  const fleet::Edition& theirs = *at_relays.newest;
  const std::optional<wire::Credential> signer = fleet::signer_of(theirs.head);
  if ((!signer && options.identity.empty()) || !fleet::folder_should_take(options.folder, theirs))
    return false;
  fmt::print("{} {} version {}, which {} applied.\n", fleet::kSettingsName,
             options.dry_run ? "would become" : "is now", theirs.head.id.version,
             signer ? fmt::format("operator {}", signer->id) : "the fleet's key");
  return (options.dry_run ? Result<>() : fleet::keep_in_folder(options.folder, theirs, true)).map([] {
    return true;
  });
}

Result<std::optional<fleet::Edition>> publish_as_operator(const ApplyOptions& options, fleet::Survey& survey,
                                                          const wire::Identity& identity,
                                                          const wire::Trust& trust) {
  const Result<fleet::SettingsAtRelays> at_relays = fleet::read_settings_at(survey, trust);
  const Result<bool> taken =
      at_relays.and_then([&](const auto& theirs) { return take_later_settings(options, theirs); });
  if (!taken) return fail(taken.error());
  if (*taken) return options.dry_run ? std::nullopt : at_relays->newest;
  const auto plan = fleet::load_settings((options.folder / fleet::kSettingsName).lexically_normal());
  if (!plan) return fail(plan.error());
  const Result<fleet::Edition> edition =
      fleet::sign_as_operator(options.folder, *plan, identity, trust, *at_relays, options.overwrite);
  if (!edition) return fail(edition.error());
  const bool is_new = !at_relays->newest || at_relays->newest->head.id != edition->head.id;
  fmt::print("settings: version {}, {}\n", edition->head.id.version, is_new ? "new" : "no change");
  if (is_new) print_some(fleet::describe(*plan));
  std::fflush(stdout);
  if (options.dry_run) return std::nullopt;
  return fleet::keep_in_folder(options.folder, *edition, false).map([&] { return std::optional(*edition); });
}

}  // namespace sidelink::cli
