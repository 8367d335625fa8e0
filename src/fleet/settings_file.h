// The operator's settings.toml: values for the fleet, for named groups, and for single cars.
#pragma once

#include <filesystem>

#include "wire/slips.h"

namespace sidelink::fleet {

inline constexpr const char* kSettingsName = "settings.toml";

// The cars that get each set of values, in ascending order. Every possible id is there once.
using SettingsPlan = std::map<wire::Settings, std::vector<wire::CarRange>>;

Result<SettingsPlan> load_settings(const std::filesystem::path& path);
// Settings that release 0.6.0 made have no date.
std::vector<Bytes> slips_of(const SettingsPlan& plan, uint32_t version, WallTime date,
                            const wire::SigningKeys& fleet);
std::vector<std::string> describe(const SettingsPlan& plan);  // a line for each set

Result<wire::CarRange> parse_range(std::string_view word);  // such as "7" or "10-20"

}  // namespace sidelink::fleet
