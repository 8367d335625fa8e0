#include "cli/fleet_options.h"

#include <set>

#include "fleet/settings_file.h"

namespace sidelink::cli {

void add_fleet_option(CLI::App& options, std::filesystem::path& path) {
  path = ".";
  options.add_option("--fleet", path, "The folder that `sidelink init` made (default: this one)")
      ->type_name("DIR");
}

void add_days_option(CLI::App& options, int& days) {
  days = fleet::kValidDays;
  options.add_option("--days", days, "How long credentials last")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
}

void add_ids_option(CLI::App& options, std::vector<std::string>& ids) {
  options.add_option("ids", ids, "Numbers, or ranges such as 10-20")->required();
}

Result<std::vector<uint32_t>> parse_ids(const std::vector<std::string>& words) {
  std::set<uint32_t> ids;
  for (const std::string_view word : words) {
    const Result<wire::CarRange> range = fleet::parse_range(word);
    if (!range) return fail(range.error());
    for (uint64_t id = range->first; id <= range->last; ++id) {
      ids.insert(static_cast<uint32_t>(id));
      if (ids.size() > fleet::kMembersAtOnceMax)
        return fail("one command takes at most {} ids", fleet::kMembersAtOnceMax);
    }
  }
  return std::vector(ids.begin(), ids.end());
}

Result<wire::Position> parse_position(const std::vector<double>& degrees) {
  if (degrees.size() == 2 && std::abs(degrees[0]) <= 89 && std::abs(degrees[1]) <= 180)
    return wire::Position{degrees[0], degrees[1]};
  return fail(
      "--position takes a latitude from -89 to 89 and a longitude from -180 to 180, as in 59.33,18.06");
}

}  // namespace sidelink::cli
