// The operator's settings.toml: values and monthly limits for the fleet, for named groups, and for single
// cars.
#pragma once

#include <filesystem>

#include "fleet/amounts.h"
#include "wire/slips.h"

namespace sidelink::fleet {

inline constexpr const char* kSettingsName = "settings.toml";

struct SettingsPlan {
  // The cars that get each set of values, in ascending order. Every possible id is there once.
  using Sets = std::map<wire::Settings, std::vector<wire::CarRange>>;

  Sets sets;
  wire::Pools pools;
  std::string text;                                             // of the file
  std::map<std::string, std::vector<wire::CarRange>> groups{};  // each ascending, and apart
  std::optional<Amount> price_per_gb{};
};

Result<SettingsPlan> load_settings(const std::filesystem::path& path);
Result<SettingsPlan> parse_settings(std::string_view text, const std::filesystem::path& name_of_file);
std::vector<Bytes> slips_of(const SettingsPlan& plan, uint32_t version, WallTime date,
                            const wire::SigningKeys& fleet);
std::vector<std::string> describe(const SettingsPlan& plan);  // a line for each pool and each set

Result<wire::CarRange> parse_range(std::string_view word);  // such as "7" or "10-20"

}  // namespace sidelink::fleet
