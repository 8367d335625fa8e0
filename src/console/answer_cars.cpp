// Cars, one by one and in order.
#include <fmt/format.h>

#include "base/number.h"
#include "console/answers.h"

namespace sidelink::console {
namespace {

// Each car is ranked as if it had had this much perfect view too, so that one bad moment makes no worst car.
constexpr uint64_t kBenefitOfDoubt = std::chrono::minutes(1) / kViewTimeUnit;
constexpr uint64_t kRowsUsual = 20;

using Place = std::pair<int64_t, uint32_t>;  // the lowest comes first

Place place_of(const std::string& order, CarId car, const Usage& usage) {
  if (order == "car") return {0, raw(car)};
  if (order == "dearest") return {-static_cast<int64_t>(usage.bytes), raw(car)};
  const uint64_t wanted = view_wanted(usage.video);
  const double lost =
      static_cast<double>(wanted - usage.video.view_shown) / static_cast<double>(wanted + kBenefitOfDoubt);
  return {-std::llround(lost * 1e15), raw(car)};
}

std::optional<Place> read_cursor(Query& query) {
  const std::optional<std::string> text = query.text("cursor");
  if (!text) return {};
  const size_t dot = text->find('.');
  const auto score = parse_number<int64_t>(text->substr(0, dot));
  const auto car = parse_number<uint32_t>(text->substr(dot + 1));
  if (dot != std::string::npos && score && car) return Place{*score, *car};
  query.reject("cursor", "is not one that this console gave");
  return {};
}

Json row_of(const Month& month, CarId car, const Usage& usage) {
  const std::optional<double> limit = month.settings->slips.value_of(car, wire::Setting::kCarLimit);
  return joined({{"car", raw(car)},
                 {"groups", month.settings->groups_of(car)},
                 {"release", month.release_of(car)},
                 {"limit_bytes", limit ? Json(std::llround(*limit)) : Json()}},
                usage_figures(usage, month.settings->price_per_gb()));
}

Usage usage_in(const ByCar& cars, CarId car) {
  const auto found = cars.find(car);
  return found == cars.end() ? Usage() : found->second;
}

}  // namespace

Answer answer_cars(const Asked& asked) {
  const Month& month = asked.month();
  Query& query = asked.query;
  const std::string order = query.choice("order", {"car", "dearest", "worst"});
  const ByCar& cars =
      query.choice("period", {"month", "today"}) == "month" ? month.tally.cars : month.cars_today;
  const std::optional<std::string> group = query.text("group");
  const std::optional<std::string> release = query.text("release");
  const uint64_t limit = query.number("limit", 1, kRowsMax).value_or(kRowsUsual);
  const std::optional<Place> cursor = read_cursor(query);
  const auto& groups = month.settings->plan.groups;
  if (group && !groups.contains(*group))
    query.reject("group", fmt::format("the settings have no group '{}'", *group));
  if (const Result<> read = query.finish(); !read) return bad_request(read.error());

  std::vector<Place> places;
  uint64_t count = 0;
  const std::vector<wire::CarRange>* members = group ? &groups.at(*group) : nullptr;
  for (const auto& [car, usage] : cars) {
    if ((members && !is_among(car, *members)) || (release && month.release_of(car) != *release) ||
        (order == "worst" && view_wanted(usage.video) == 0))
      continue;
    ++count;
    if (const Place place = place_of(order, car, usage); !cursor || place > *cursor) places.push_back(place);
  }
  const auto end = places.begin() + static_cast<ptrdiff_t>(std::min<uint64_t>(limit, places.size()));
  std::partial_sort(places.begin(), end, places.end());
  Json rows = Json::array();
  for (const auto& [score, car] : std::span(places.begin(), end))
    rows.push_back(row_of(month, CarId{car}, cars.at(CarId{car})));
  const Json next =
      end == places.end()
          ? Json()
          : Json(asked.path + query.with({{"cursor", fmt::format("{}.{}", end[-1].first, end[-1].second)}}));
  return joined(sureness_of_month(asked.picture).json(),
                {{"count", count}, {"next", next}, {"rows", std::move(rows)}});
}

Answer answer_car(const Asked& asked) {
  if (const Result<> read = asked.query.finish(); !read) return bad_request(read.error());
  const Month& month = asked.month();
  const CarId car{asked.number};
  const auto standing = month.standings.find(car);
  const bool is_seen = standing != month.standings.end();
  if (!is_seen && !month.tally.cars.contains(car))
    return refusal(404, fmt::format("car {} had reached no relay at the last reading, at {}", asked.number,
                                    text_of(month.as_of)));
  const wire::Slips& slips = month.settings->slips;
  Json settings = Json::object();
  for (const wire::SettingRule& rule : wire::kSettingRules) {
    if (const std::optional<double> value = slips.value_of(car, rule.setting))
      settings[std::string(rule.name)] = rule.is_switch ? Json(*value != 0) : Json(*value);
  }
  return joined(
      joined(sureness_of_month(asked.picture).json(), row_of(month, car, usage_in(month.tally.cars, car))),
      {{"today", usage_figures(usage_in(month.cars_today, car), month.settings->price_per_gb())},
       {"seen", is_seen ? Json(text_of(standing->second.seen)) : Json()},
       {"credential_ends", is_seen ? Json(text_of(standing->second.expiry)) : Json()},
       {"settings", std::move(settings)},
       {"has_settings", is_seen && standing->second.settings_version >= slips.settings_rank()}});
}

}  // namespace sidelink::console
