#include "fleet/settings_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <set>

#include "base/number.h"
#include "base/toml_table.h"

namespace sidelink::fleet {
namespace {

constexpr size_t kRangesShownMax = 5;

wire::Settings read_values(const TomlTable& table) {
  wire::Settings values;
  for (const auto& [setting, name, is_switch, min, max] : wire::kSettingRules) {
    const double value =
        is_switch ? static_cast<double>(table.boolean(name, false)) : table.number(name, min, min, max);
    if (table.has(name)) values[setting] = value;
  }
  return values;
}

std::vector<wire::CarRange> read_cars(const TomlTable& group) {
  std::vector<wire::CarRange> cars;
  if (!group.has("cars")) group.reject("cars", "a group needs its cars, as in [7, \"10-20\"]");
  for (const std::string& word : group.words("cars")) {
    if (const Result<wire::CarRange> range = parse_range(word))
      cars.push_back(*range);
    else
      group.reject("cars", range.error().message);
  }
  return cars;
}

// All ids, in runs of cars that have the same values.
class Runs {
 public:
  // Tables of one kind must agree, and a later kind overrides an earlier one.
  void lay(const TomlTable& table, int kind, const std::string& name,
           const std::vector<wire::CarRange>& cars) {
    const wire::Settings values = read_values(table);
    for (const auto& [first, last] : cars) {
      const auto end = split(uint64_t{last} + 1);
      for (auto run = split(first); run != end; ++run) {
        for (const auto& [setting, value] : values) {
          const Given old = std::exchange(run->second[setting], {value, kind, name});
          if (old.kind == kind && old.value != value)
            table.reject(std::ranges::find(wire::kSettingRules, setting, &wire::SettingRule::setting)->name,
                         fmt::format("car {} has another value from {}", run->first, old.by));
        }
      }
    }
  }

  SettingsPlan plan() const {
    SettingsPlan plan;
    for (auto run = runs_.begin(); run->first <= UINT32_MAX; ++run) {
      wire::Settings values;
      for (const auto& [setting, given] : run->second) values[setting] = given.value;
      std::vector<wire::CarRange>& cars = plan[values];
      if (cars.empty() || cars.back().last + 1 != run->first)
        cars.push_back({static_cast<uint32_t>(run->first)});
      cars.back().last = static_cast<uint32_t>(std::next(run)->first - 1);
    }
    return plan;
  }

 private:
  struct Given {
    double value = 0;
    int kind = -1;
    std::string by;
  };
  using ByFirstCar = std::map<uint64_t, std::map<wire::Setting, Given>>;

  ByFirstCar::iterator split(uint64_t first) {
    return runs_.try_emplace(first, std::prev(runs_.upper_bound(first))->second).first;
  }

  ByFirstCar runs_{{0, {}}, {uint64_t{UINT32_MAX} + 1, {}}};
};

std::string text_of(const std::vector<wire::CarRange>& cars) {
  if (cars.front().first == 0 && cars.front().last == UINT32_MAX) return "all cars";
  std::vector<std::string> words;
  for (const auto& [first, last] : std::span(cars).first(std::min(cars.size(), kRangesShownMax))) {
    words.push_back(std::to_string(first));
    if (last != first) words.back() += last == UINT32_MAX ? " and up" : fmt::format("-{}", last);
  }
  return fmt::format("cars {}{}", fmt::join(words, ", "), cars.size() > kRangesShownMax ? " and more" : "");
}

// Such a car could hear of no revocation, nor of the settings that would undo these. A cap that is not given
// is taken to be the usual one.
Result<> check_can_ask(const SettingsPlan& plan, const std::filesystem::path& path) {
  constexpr double kUsualPercent = 8;
  for (const auto& [values, cars] : plan) {
    const auto rate = values.find(wire::Setting::kBitrateMbps),
               cap = values.find(wire::Setting::kBudgetPercent);
    const double mbps_min = std::max(
        wire::kFleetMbpsMin, cap == values.end() ? 0 : wire::kAskingMbps * kUsualPercent / cap->second);
    if (rate != values.end() && rate->second < mbps_min)
      return fail(
          "{}: bitrate_mbps: {} could never pay to ask a relay for news; under their cap that takes {:.3g}",
          path.string(), text_of(cars), mbps_min);
  }
  return {};
}

}  // namespace

Result<wire::CarRange> parse_range(std::string_view word) {
  const auto number = [](std::string_view text) {
    return parse_number<uint32_t>(std::string(absl::StripAsciiWhitespace(std::string(text))));
  };
  const size_t dash = word.find('-');
  const std::optional<uint32_t> first = number(word.substr(0, dash));
  const std::optional<uint32_t> last = dash == std::string_view::npos ? first : number(word.substr(dash + 1));
  if (!first || !last || *last < *first)
    return fail("'{}' is not a number from 0 to {}, or a range such as 10-20", word, UINT32_MAX);
  return wire::CarRange{*first, *last};
}

Result<SettingsPlan> load_settings(const std::filesystem::path& path) {
  const Result<TomlTable> file = TomlTable::load(path);
  if (!file) return fail(file.error());
  Runs runs;
  runs.lay(*file, 0, "the fleet", {{0, UINT32_MAX}});
  std::set<std::string> names;
  for (const TomlTable& group : file->tables("groups")) {
    const std::string name = group.text("name", TomlTable::kRequired);
    if (!names.insert(name).second) group.reject("name", "another group has this name");
    runs.lay(group, 1, "the group " + toml_quoted(name), read_cars(group));
  }
  for (const TomlTable& car : file->tables("cars")) {
    const auto id = static_cast<uint32_t>(car.integer("id", TomlTable::kRequired, 0, UINT32_MAX));
    runs.lay(car, 2, "an earlier [[cars]]", {{id, id}});
  }
  const SettingsPlan plan = runs.plan();
  return file->finish().and_then([&] { return check_can_ask(plan, path); }).map([&] {
    return SettingsPlan(plan);
  });
}

std::vector<Bytes> slips_of(const SettingsPlan& plan, uint32_t version, WallTime date,
                            const wire::SigningKeys& fleet) {
  std::vector<Bytes> slips;
  for (const auto& [values, cars] : plan)
    std::ranges::move(wire::settings_slips(values, cars, version, fleet, date), std::back_inserter(slips));
  return slips;
}

std::vector<std::string> describe(const SettingsPlan& plan) {
  std::vector<std::string> lines;
  for (const auto& [values, cars] : plan) {
    std::vector<std::string> words;
    for (const wire::SettingRule& rule : wire::kSettingRules) {
      if (!values.contains(rule.setting)) continue;
      const double value = values.at(rule.setting);
      words.push_back(rule.is_switch ? fmt::format("{} = {}", rule.name, value != 0)
                                     : fmt::format("{} = {}", rule.name, value));
    }
    if (words.empty()) words.emplace_back("their own configs");
    lines.push_back(fmt::format("{}: {}", text_of(cars), fmt::join(words, ", ")));
  }
  return lines;
}

}  // namespace sidelink::fleet
