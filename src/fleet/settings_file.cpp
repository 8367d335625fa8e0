#include "fleet/settings_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <cmath>
#include <queue>

#include "base/file.h"
#include "base/hash.h"
#include "base/number.h"
#include "base/random.h"
#include "base/toml_table.h"

namespace sidelink::fleet {
namespace {

constexpr size_t kRangesShownMax = 5;
constexpr uint64_t kDrawnFromMax = 10'000'000;
constexpr size_t kDrawnMax = 100'000;

constexpr std::string_view kCarLimit = "car_limit";
constexpr std::string_view kTotalLimit = "total_limit";
constexpr std::string_view kPrice = "price_per_gb";

// Nothing if the key is absent, or is refused.
template <typename Parse>
auto read_amount(const TomlTable& table, std::string_view key, Parse parse) {
  std::optional<typename std::invoke_result_t<Parse, std::string>::value_type> value;
  if (table.has(key) && !table.is_text(key))
    table.reject(key,
                 fmt::format("needs a unit and quotes, as in \"{}\"", key == kPrice ? "2.50 EUR" : "1.5 GB"));
  const auto parsed = parse(table.text(key, ""));
  if (parsed) value = *parsed;
  if (!parsed && table.has(key)) table.reject(key, parsed.error().message);
  return value;
}

// 0 is "none".
std::optional<int64_t> read_limit(const TomlTable& table, std::string_view key,
                                  const std::optional<Amount>& price) {
  return read_amount(table, key, [&](const std::string& text) {
    return parse_limit(text, price).map([](std::optional<int64_t> bytes) { return bytes.value_or(0); });
  });
}

wire::Settings read_values(const TomlTable& table, const std::optional<Amount>& price) {
  wire::Settings values;
  if (const auto limit = read_limit(table, kCarLimit, price))
    values[wire::Setting::kCarLimit] = static_cast<double>(*limit);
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

std::vector<wire::CarRange> joined(std::vector<wire::CarRange> cars) {
  std::ranges::sort(cars, {}, &wire::CarRange::first);
  std::vector<wire::CarRange> apart;
  for (const wire::CarRange& each : cars) {
    if (apart.empty() || each.first > uint64_t{apart.back().last} + 1) apart.push_back(each);
    apart.back().last = std::max(apart.back().last, each.last);
  }
  return apart;
}

// The lot of a car depends only on its number and the group's name. So a larger percentage keeps the cars of
// a smaller one, and two trials get different cars.
std::vector<wire::CarRange> draw_cars(const TomlTable& group, const std::string& name,
                                      const std::vector<wire::CarRange>& cars) {
  const double percent = group.number("percent", 100, 0.001, 100);
  if (percent == 100) return cars;
  uint64_t count = 0;
  for (const auto& [first, last] : cars) count += uint64_t{last} - first + 1;
  const auto wanted = static_cast<size_t>(std::ceil(static_cast<double>(count) * percent / 100 - 1e-6));
  if (count > kDrawnFromMax || wanted > kDrawnMax) {
    group.reject("percent", fmt::format("draws at most {} cars from at most {}; this would be {} from {}",
                                        kDrawnMax, kDrawnFromMax, wanted, count));
    return {};
  }
  const uint64_t seed = content_hash(bytes_of(name));
  std::priority_queue<std::pair<uint64_t, uint32_t>> lowest;
  for (const auto& [first, last] : cars) {
    for (uint64_t car = first; car <= last; ++car) {
      const std::pair lot(mix(seed + car), static_cast<uint32_t>(car));
      if (lowest.size() < wanted || lot < lowest.top()) lowest.push(lot);
      if (lowest.size() > wanted) lowest.pop();
    }
  }
  std::vector<wire::CarRange> drawn;
  for (; !lowest.empty(); lowest.pop()) drawn.push_back({lowest.top().second, lowest.top().second});
  return joined(std::move(drawn));
}

std::string_view key_of(wire::Setting setting) {
  if (setting == wire::Setting::kCarLimit) return kCarLimit;
  return std::ranges::find(wire::kSettingRules, setting, &wire::SettingRule::setting)->name;
}

// All ids, in runs of cars that have the same values.
class Runs {
 public:
  // Tables of one kind must agree, and a later kind overrides an earlier one.
  void lay(const TomlTable& table, int kind, const std::string& name, const std::vector<wire::CarRange>& cars,
           const wire::Settings& values) {
    for (const auto& [first, last] : cars) {
      const auto end = split(uint64_t{last} + 1);
      for (auto run = split(first); run != end; ++run) {
        for (const auto& [setting, value] : values) {
          const Given old = std::exchange(run->second[setting], {value, kind, name});
          if (old.kind == kind && old.value != value)
            table.reject(key_of(setting),
                         fmt::format("car {} has another value from {}", run->first, old.by));
        }
      }
    }
  }

  SettingsPlan::Sets sets() const {
    SettingsPlan::Sets plan;
    for (auto run = runs_.begin(); run->first <= UINT32_MAX; ++run) {
      wire::Settings values;
      for (const auto& [setting, given] : run->second) {
        if (!is_limit(setting) || given.value > 0) values[setting] = given.value;
      }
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
  for (const auto& [values, cars] : plan.sets) {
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
  return read_text_file(path).and_then([&](const std::string& text) { return parse_settings(text, path); });
}

Result<SettingsPlan> parse_settings(std::string_view text, const std::filesystem::path& name_of_file) {
  const Result<TomlTable> file = TomlTable::parse(text, name_of_file);
  if (!file) return fail(file.error());
  const std::optional<Amount> price = read_amount(*file, kPrice, parse_price);
  SettingsPlan plan{.text = std::string(text), .price_per_gb = price};
  Runs runs;
  // The fleet is the group without a name.
  const auto lay_group = [&](const TomlTable& group, const std::string& name,
                             const std::vector<wire::CarRange>& cars) {
    wire::Settings values = read_values(group, price);
    if (const int64_t limit = read_limit(group, kTotalLimit, price).value_or(0); limit > 0) {
      if (name.size() > wire::Pool::kNameBytesMax)
        group.reject("name", fmt::format("a group with a {} needs a name of at most {} bytes", kTotalLimit,
                                         wire::Pool::kNameBytesMax));
      plan.pools[name] = {limit, cars};
      values[wire::Setting::kPooled] = 1;
    }
    runs.lay(group, name.empty() ? 0 : 1, "the group " + toml_quoted(name), cars, values);
  };
  lay_group(*file, "", {{0, UINT32_MAX}});
  for (const TomlTable& group : file->tables("groups")) {
    const std::string name = group.text("name", TomlTable::kRequired);
    if (plan.groups.contains(name)) group.reject("name", "another group has this name");
    if (name.empty()) group.reject("name", "a group needs a name");
    lay_group(group, name, plan.groups[name] = draw_cars(group, name, joined(read_cars(group))));
  }
  for (const TomlTable& car : file->tables("cars")) {
    const auto id = static_cast<uint32_t>(car.integer("id", TomlTable::kRequired, 0, UINT32_MAX));
    runs.lay(car, 2, "an earlier [[cars]]", {{id, id}}, read_values(car, price));
  }
  plan.sets = runs.sets();
  return file->finish().and_then([&] { return check_can_ask(plan, name_of_file); }).map([&] {
    return SettingsPlan(plan);
  });
}

std::vector<Bytes> slips_of(const SettingsPlan& plan, uint32_t version, WallTime date,
                            const wire::SigningKeys& fleet) {
  std::vector<Bytes> slips;
  for (const auto& [values, cars] : plan.sets)
    std::ranges::move(wire::settings_slips(values, cars, version, fleet, date), std::back_inserter(slips));
  std::ranges::move(wire::pool_slips(plan.pools, date, fleet), std::back_inserter(slips));
  return slips;
}

std::vector<std::string> describe(const SettingsPlan& plan) {
  std::vector<std::string> lines;
  for (const auto& [name, pool] : plan.pools)
    lines.push_back(fmt::format("{}: {} a month together",
                                name.empty() ? "the fleet" : "group " + toml_quoted(name),
                                text_of_bytes(static_cast<double>(pool.limit))));
  for (const auto& [values, cars] : plan.sets) {
    std::vector<std::string> words;
    if (values.contains(wire::Setting::kCarLimit))
      words.push_back(text_of_bytes(values.at(wire::Setting::kCarLimit)) + " a month each");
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
