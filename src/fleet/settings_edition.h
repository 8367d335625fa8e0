// Settings may be applied from several folders: the fleet's, and any that has an operator's key. So their
// edition has the text of settings.toml too, and a folder whose own file is unchanged takes the relays' later
// one.
#pragma once

#include "fleet/settings_file.h"
#include "fleet/survey.h"

namespace sidelink::fleet {

inline constexpr std::string_view kNoSettings = "# Every car goes by its own config.\n";

// It is not yet signed. `signer` is the operator whose keys those are, if they are not the fleet's.
Edition settings_edition(const SettingsPlan& plan, uint32_t version, WallTime date,
                         const wire::SigningKeys& keys, const wire::Credential* signer = nullptr);

std::optional<std::string> text_in(const Edition& edition);  // none if 0.7.0 or an earlier release made it

struct SettingsAtRelays {
  std::optional<Edition> newest;  // of those that hold
  WallTime date_max{};
  std::map<uint64_t, uint32_t> revoked;  // the digests of the others, and their operators
};
Result<SettingsAtRelays> read_settings_at(Survey& survey, const wire::Trust& trust);

// Whether those are later than the folder's, which has no change of its own.
bool folder_should_take(const std::filesystem::path& folder, const Edition& theirs);
Result<> keep_in_folder(const std::filesystem::path& folder, const Edition& settings, bool with_file);

// The folder's settings, as an operator signs them. They are the relays' own if nothing has changed.
Result<Edition> sign_as_operator(const std::filesystem::path& folder, const SettingsPlan& plan,
                                 const wire::Identity& identity, const wire::Trust& trust,
                                 const SettingsAtRelays& at_relays, bool overwrite);

}  // namespace sidelink::fleet
