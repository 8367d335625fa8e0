// Reads a scenario file, and refuses what is unknown or impossible.
#include <fmt/ranges.h>

#include <algorithm>

#include "base/frame.h"
#include "base/toml_table.h"
#include "lab/scenario/file.h"
#include "lab/scenario/keys.h"
#include "lab/scenario/plan.h"
#include "lab/scenario/trace_file.h"

namespace sidelink::lab {
namespace {

constexpr double kClockStepMsMax = 2e12;  // reaches 1970

constexpr int64_t kRepeatsMax = 1000;
constexpr double kChannelMbpsMax = 27;
constexpr size_t kCornerCamerasMax = 8;

// A key that is absent leaves the value as it is: the default, or that of the table above.
class KeyReader {
 public:
  explicit KeyReader(const TomlTable& table) : table_(table) {}

  void operator()(const char* key, bool& value) const { value = table_.boolean(key, value); }
  void operator()(const char* key, double& value, Limits limits) const {
    value = table_.number(key, value, limits.min, limits.max);
  }
  void operator()(const char* key, uint32_t& value, Limits limits) const {
    value = static_cast<uint32_t>(
        table_.integer(key, value, static_cast<int64_t>(limits.min), static_cast<int64_t>(limits.max)));
  }
  void operator()(const char* key, Range& value, Limits limits) const {
    if (!table_.has(key)) return;
    std::vector<double> ends;
    if (table_.is_list(key)) ends = table_.numbers(key, limits.min, limits.max);
    if (ends.size() != 2 || ends[0] > ends[1])
      return table_.reject(key, "must be a pair [low, high], low first");
    value = {ends[0], ends[1]};
  }

 private:
  const TomlTable& table_;
};

void read_traces(const TomlTable& table, TraceKind kind, Traces& traces) {
  if (!table.has("traces")) return;
  traces.clear();
  for (const std::filesystem::path& file : table.paths("traces")) {
    Result<Trace> trace = load_trace(file, kind);
    if (!trace) return table.reject("traces", trace.error().message);
    traces.push_back(std::make_shared<const Trace>(std::move(*trace)));
  }
}

// Blames the first of the keys that this table sets.
void reject_any(const TomlTable& table, std::initializer_list<const char*> keys, std::string_view cause) {
  const auto* set = std::ranges::find_if(keys, [&](const char* key) { return table.has(key); });
  table.reject(set == keys.end() ? *keys.begin() : *set, cause);
}

void read_video(const TomlTable& table, VideoSpec& video) {
  visit_video(video, KeyReader(table));
  if (table.has("adaptive")) video.adaptive = table.boolean("adaptive", false);
  if (table.has("decode_ms")) video.decode_ms = table.number("decode_ms", 0, kCodecMs.min, kCodecMs.max);
  if (video.built_in && (video.keyframe_every > 0 || video.stock_player)) {
    reject_any(
        table, {"built_in", "keyframe_every", "stock_player"},
        "our own encoder chooses its key frames, so built_in excludes keyframe_every and stock_player");
  }
  if (video.detail > 1 && !video.built_in)
    reject_any(table, {"detail", "built_in"}, "only frames that stand in for our encoder's have a detail");
  if (video.readout_ms > video.capture_ms)
    reject_any(table, {"readout_ms", "capture_ms"},
               "the readout is a part of capture_ms, and cannot be longer");
  if (video.width % 2 != 0 || video.height % 2 != 0)
    reject_any(table, {video.width % 2 != 0 ? "width" : "height"}, "must be even");
  if (table.text("file", "") == kDrawnRoad) {
    video.file = kDrawnRoad;
  } else if (table.has("file")) {
    video.file = table.path("file", "");
    std::error_code error;
    if (!video.file.empty()) video.file = std::filesystem::absolute(video.file).lexically_normal();
    if (!video.file.empty() && !std::filesystem::is_regular_file(video.file, error))
      table.reject("file", fmt::format("there is no file {}", video.file.string()));
  }
  const double every = std::max<uint32_t>(video.keyframe_every, 1);
  const double peak = std::max(video.keyframe_ratio, 1.0) * every / (video.keyframe_ratio + every - 1);
  const double largest = video.bytes_per_s() / video.fps * (1 + video.size_spread) * (every > 1 ? peak : 1);
  if (largest > kFrameBytesMax) {
    reject_any(table, {"bitrate_mbps", "fps", "keyframe_ratio", "keyframe_every", "size_spread"},
               fmt::format("gives frames of {:.0f} bytes; the limit is {}", largest, kFrameBytesMax));
  }
}

void read_nr_v2x(const TomlTable& table, NrSpec& radio) {
  visit_nr_v2x(radio, KeyReader(table));
  if (radio.bandwidth_mhz % 10 != 0) table.reject("bandwidth_mhz", "must be 10, 20, 30 or 40");
  if (radio.subcarrier_khz != 15 && radio.subcarrier_khz % 30 != 0)
    table.reject("subcarrier_khz", "must be 15, 30 or 60");
  if (radio.lead_ms > std::min(radio.window_ms, radio.short_window_ms))
    reject_any(table, {"lead_ms", "window_ms", "short_window_ms"}, "a window cannot end before lead_ms");
}

void read_radio(const TomlTable& parent, Group& group) {
  read_video(parent.table("video"), group.video);

  const TomlTable direct = parent.table("direct");
  visit_direct(group.direct, KeyReader(direct));
  if (std::optional<NrSpec>& radio = group.direct.nr_v2x; direct.has("nr_v2x"))
    read_nr_v2x(direct.table("nr_v2x"), radio ? *radio : radio.emplace());
  read_traces(direct, TraceKind::kDirect, group.direct.traces);
  if (group.direct.burst_loss > group.direct.burst_level.mean())
    reject_any(direct, {"burst_loss", "burst_level"}, "burst_loss cannot be above the mean of burst_level");
  if (group.direct.burst_loss > 0 && group.direct.burst_s.high < 1e-4)
    reject_any(direct, {"burst_s", "burst_loss"}, "bursts need a length; for none, set burst_loss = 0");

  const TomlTable cellular = parent.table("cellular");
  visit_cellular(group.cellular, KeyReader(cellular));
  read_traces(cellular, TraceKind::kCellular, group.cellular.traces);
  if (group.cellular.spike_share > 0 && group.cellular.spike_length_ms.high < 0.1)
    reject_any(cellular, {"spike_length_ms", "spike_share"},
               "spikes need a length; for none, set spike_share = 0");
}

std::vector<SiteId> read_sites(const TomlTable& table, const char* key, const CitySpec& city) {
  std::vector<int64_t> numbers;
  if (table.is_list(key)) {
    numbers = table.integers(key, 0, city.sites - 1);
    if (numbers.empty()) table.reject(key, "must name at least one site");
  } else {
    numbers = {table.integer(key, TomlTable::kRequired, 0, city.sites - 1)};
  }
  std::vector<SiteId> sites;
  sites.reserve(numbers.size());
  for (const int64_t number : numbers) sites.push_back(static_cast<SiteId>(number));
  return sites;
}

bool names_a_domain(const TomlTable& table) { return table.has("metro") || table.has("domain"); }

std::vector<SiteId> read_domain(const TomlTable& table, const CitySpec& city) {
  const bool metro = table.has("metro");
  if (!metro && city.domains == 0) table.reject("domain", "needs failure domains; set city.domains");
  const uint32_t count = metro ? city.metros : std::max(city.domains, 1U);
  const int64_t number = table.integer(metro ? "metro" : "domain", TomlTable::kRequired, 0, count - 1);
  return city.sites_where(
      [&](SiteId site) { return (metro ? city.metro_of(site) : raw(site) % count) == number; });
}

void check_channel(const TomlTable& table, const Group& group) {
  if (group.road_speed_kmh.high > 0 && group.road_spacing_m == 0)
    table.reject("road_speed_kmh", "needs a road; set road_spacing_m");
  if (group.channel == 0) {
    if (group.direct.nr_v2x) table.reject("channel", "must be 1 or more for NR-V2X");
    if (group.direct.station_share < 1) table.reject("channel", "must be 1 or more for a station_share");
    if (group.road_spacing_m > 0 || group.beacons)
      table.reject(group.beacons ? "beacons" : "road_spacing_m", "needs a shared channel; set channel");
  } else if (std::min(group.channel, group.count) * group.cars > kChannelCarsMax) {
    table.reject("channel", fmt::format("a channel may have {} cars at most", kChannelCarsMax));
  } else if (!group.direct.nr_v2x && group.direct.rate_mbps > kChannelMbpsMax) {
    table.reject("channel", fmt::format("802.11p carries {} Mbps at most; lower rate_mbps", kChannelMbpsMax));
  } else if (group.direct.crowding > 0) {
    table.reject("channel", "a shared channel makes its own crowding; set crowding = 0");
  }
}

std::vector<Role> read_roles(const TomlTable& table, Layout layout) {
  if (!table.has("cameras"))
    return {layout == Layout::kStraight ? Role::kDecoy : Role::kUseful, Role::kDecoy};
  std::vector<Role> roles;
  for (const std::string& name : table.texts("cameras")) {
    const auto found = std::ranges::find(kRoleNames, name);
    roles.push_back(static_cast<Role>(found - kRoleNames.begin()));
    if (found == kRoleNames.end())
      table.reject("cameras", fmt::format("'{}' is none of {}", name, fmt::join(kRoleNames, ", ")));
    else if (!has_place_for(layout, roles.back()))
      table.reject("cameras",
                   fmt::format("the layout '{}' has no place for '{}'", kLayoutNames[raw(layout)], name));
  }
  if (roles.empty() || roles.size() > kCornerCamerasMax)
    table.reject("cameras", fmt::format("must name from 1 to {}", kCornerCamerasMax));
  return roles;
}

CornerSpec read_corner(const TomlTable& table) {
  CornerSpec corner{static_cast<Layout>(table.choice("layout", 0, kLayoutNames))};
  corner.cameras = read_roles(table, corner.layout);
  corner.told = static_cast<Told>(table.choice("told", 0, kToldNames));
  if (table.has("gnss")) corner.gnss = kGnssKinds.at(table.choice("gnss", 0, kGnssNames));
  visit_corner(corner, KeyReader(table));
  if (corner.degrees.high > 0 && corner.degrees.low < 45) table.reject("degrees", "must be from 45 to 135");
  if (corner.radius_m.high > 0 && corner.radius_m.low < 7) table.reject("radius_m", "must be from 7 to 150");
  if (10 % std::max(corner.gnss.fixes_per_s, 1U) != 0) table.reject("fixes_per_s", "must be 1, 2, 5 or 10");
  if (corner.every_s < corner.corner_at_s + 2)
    reject_any(table, {"every_s", "corner_at_s"}, "a drive must last until 2 s after its corner");
  return corner;
}

// The cameras are a convoy's first cars, and always on. Its last car watches whichever it chooses.
void seat_at_corner(const TomlTable& table, Group& group) {
  group.corner = read_corner(table.table("corner"));
  const auto cars = static_cast<uint32_t>(group.corner->cameras.size()) + 1;
  if (table.has("cars") && group.cars != cars)
    table.reject("cars", "at a corner, a convoy has one car more than `cameras`");
  if (group.chain || group.session_s.high > 0 || group.join_s.high > 0 || group.road_spacing_m > 0)
    reject_any(table, {"chain", "session_s", "join_s", "road_spacing_m"}, "does not go with a corner");
  group.cars = cars;
}

Group read_group(const TomlTable& table, Group group, const CitySpec& city) {
  visit_group(group, KeyReader(table));
  group.cars = static_cast<uint32_t>(table.integer("cars", group.receivers + 1, 2, kConvoyCarsMax));
  if (table.has("corner"))
    seat_at_corner(table, group);
  else if (group.cars > group.receivers + 1 && !group.chain)
    table.reject("cars", "more than receivers + 1 cars need chain = true");
  if (table.has("sites") && !table.is_text("sites")) {
    group.placement = Placement::kListed;
    group.sites = read_sites(table, "sites", city);
  } else {
    group.placement = static_cast<Placement>(table.choice("sites", 0, kPlacementNames));
  }
  for (const auto& [key, range] :
       {std::pair{"handoff_every_s", group.handoff_every_s}, {"session_s", group.session_s}}) {
    if (range.high > 0 && range.high < 0.01) table.reject(key, "must be [0, 0], or reach at least 0.01");
  }
  if (group.cell > city.cells_per_site) table.reject("cell", "must be at most the city's cells_per_site");
  read_radio(table, group);
  check_channel(table, group);
  return group;
}

void read_car_event(const TomlTable& table, const Scenario& scenario, Event& event) {
  if (names_a_domain(table)) {
    event.sites = read_domain(table, scenario.city);
  } else {
    event.convoy =
        static_cast<uint32_t>(table.integer("convoy", TomlTable::kRequired, 0, scenario.convoy_count() - 1));
    if (!table.ok()) return;
    const uint32_t cars = scenario.groups[group_of(scenario, event.convoy)].cars;
    event.car = static_cast<uint32_t>(table.integer("car", 0, 0, cars - 1));
  }
  if (event.fault == Fault::kClockStep)
    event.ms = table.number("ms", TomlTable::kRequired, -kClockStepMsMax, kClockStepMsMax);
  if (event.fault == Fault::kSlowLeg) event.ms = table.number("ms", TomlTable::kRequired, 0, kMsMax);
  if (event.fault == Fault::kKillCar && table.choice("disk", 0, {"kept", "old"}) == 1) {
    event.disk = DiskFate::kOld;
    event.ms = table.number("ms", to_ms(kOldDiskAge), 0, kMsMax);
  }
  if (event.fault == Fault::kDetour) table.number("for_s", TomlTable::kRequired, 0.002, kSecondsMax);
}

void read_site_event(const TomlTable& table, const Scenario& scenario, Event& event) {
  event.sites =
      names_a_domain(table) ? read_domain(table, scenario.city) : read_sites(table, "site", scenario.city);
  std::ranges::sort(event.sites);
  event.sites.erase(std::unique(event.sites.begin(), event.sites.end()), event.sites.end());
  if (event.fault == Fault::kBlackout) {
    event.level = table.number("level", 1.0, 0, 1);
    event.car = static_cast<uint32_t>(table.integer("car", 0, 0, kConvoyCarsMax - 1));
    if (table.has("group"))
      event.group = table.integer("group", 0, 0, static_cast<int64_t>(scenario.groups.size()) - 1);
  } else if (event.fault == Fault::kKill) {
    event.disk = static_cast<DiskFate>(table.choice("disk", 0, kDiskFateNames));
  } else if (event.runs_a_second_process()) {
    table.number("for_s", TomlTable::kRequired, 0, 86'400);
  } else if (event.fault == Fault::kSlowDisk) {
    event.ms = table.number("ms", TomlTable::kRequired, 0, kMsMax);
  } else if (event.fault == Fault::kRelayClockStep) {
    event.ms = table.number("ms", TomlTable::kRequired, -kClockStepMsMax, kClockStepMsMax);
  } else if (event.fault == Fault::kLag) {
    event.ms = table.number("ms", TomlTable::kRequired, to_ms(kFrameDeadline), kMsMax);
  } else if (event.fault == Fault::kFlood) {
    event.load = table.number("load", TomlTable::kRequired, 0.1, 20);
  } else if (event.fault == Fault::kCut) {
    event.one_way = table.boolean("one_way", false);
    event.held = table.boolean("held", false);
    if (table.has("from") && !table.is_text("from")) {
      event.from = CutFrom::kListed;
      event.from_sites = read_sites(table, "from", scenario.city);
    } else if (table.text("from", "") == "outside") {
      event.from = CutFrom::kListed;
      event.from_sites = scenario.city.sites_where([&](SiteId site) { return !event.names(site); });
      if (event.from_sites.empty()) table.reject("from", "no site is outside");
    } else {
      event.from = static_cast<CutFrom>(table.choice("from", 0, kCutFromNames));
    }
  }
}

Event read_event(const TomlTable& table, const Scenario& scenario) {
  std::vector<std::string_view> names;
  for (uint8_t fault = 0; fault <= raw(Fault::kPauseCar); ++fault) names.emplace_back(name_of(Fault{fault}));
  Event event;
  event.fault = static_cast<Fault>(table.choice("do", TomlTable::kRequired, names));
  event.at = from_seconds(table.number("at_s", TomlTable::kRequired, 0, kSecondsMax));
  if (event.fault != Fault::kRelayClockStep && table.has("for_s"))
    event.until = event.at + std::max(1us, from_seconds(table.number("for_s", 0, 0, kSecondsMax)));
  strikes_a_car(event.fault) ? read_car_event(table, scenario, event)
                             : read_site_event(table, scenario, event);
  return event;
}

void add_with_repeats(const TomlTable& table, Scenario& scenario) {
  Event event = read_event(table, scenario);
  const int64_t times = table.integer("times", 1, 1, kRepeatsMax);
  const Duration every =
      times == 1 ? 0us : from_seconds(table.number("every_s", TomlTable::kRequired, 0.001, kSecondsMax));
  for (int64_t time = 0; time < times; ++time) {
    if (strikes_a_car(event.fault) && !event.sites.empty()) {
      std::ranges::move(for_each_car_at(scenario, event), std::back_inserter(scenario.events));
    } else {
      scenario.events.push_back(event);
    }
    event.at += every;
    if (event.until != kEndOfTime) event.until += every;
  }
}

void read_groups(const TomlTable& top, Scenario& scenario) {
  read_radio(top, scenario.groups.front());
  const Group defaults = scenario.groups.front();
  const std::vector<TomlTable> tables = top.tables("convoys");
  if (tables.empty() && defaults.direct.nr_v2x) top.reject("convoys", "NR-V2X needs a group with a channel");
  if (tables.empty()) return;
  scenario.groups.clear();
  uint64_t cars = 0;
  for (const TomlTable& table : tables) {
    const Group& group = scenario.groups.emplace_back(read_group(table, defaults, scenario.city));
    cars += uint64_t{group.count} * group.cars;
    if (cars > kCarsMax) table.reject("count", fmt::format("a scenario may have {} cars at most", kCarsMax));
  }
  if (cars == 0) tables.back().reject("count", "a scenario needs at least one convoy");
}

Result<> apply(const Overrides& overrides, Scenario& scenario) {
  scenario.seed = overrides.seed.value_or(scenario.seed);
  scenario.duration_s = overrides.duration_s.value_or(scenario.duration_s);
  const bool resends = std::exchange(scenario.policy, overrides.policy).direct_resend;
  scenario.policy.direct_resend = overrides.direct_resend.value_or(resends);
  if (overrides.adaptive)
    for (Group& group : scenario.groups) group.video.adaptive = overrides.adaptive;
  if (!kDuration.allow(scenario.duration_s))
    return fail("--duration must be from {} to {} seconds", kDuration.min, kDuration.max);
  if (!Limits{0.001, 1000}.allow(scenario.policy.budget_percent))
    return fail("--budget-percent must be from 0.001 to 1000; for no cellular at all, use --repair off");
  // What would begin after the cameras have stopped is no part of the run.
  std::erase_if(scenario.events, [&](const Event& event) { return event.at >= scenario.duration(); });
  return {};
}

}  // namespace

Result<Scenario> load_scenario(const std::filesystem::path& file, const Overrides& overrides) {
  const Result<TomlTable> top = TomlTable::load(file);
  if (!top) return fail(top.error());
  Scenario scenario{.name = file.stem().string()};
  scenario.seed = static_cast<uint64_t>(top->integer("seed", 1));
  scenario.duration_s = top->number("duration_s", scenario.duration_s, kDuration.min, kDuration.max);
  scenario.midnight_at =
      std::chrono::seconds{top->integer("midnight_at_s", scenario.midnight_at.count(), 0, 86'399)};
  scenario.policy.direct_resend = top->boolean("direct_resend", false);
  const TomlTable city = top->table("city");
  visit_city(scenario.city, KeyReader(city));
  if (top->ok() && scenario.city.sites % scenario.city.metros != 0)
    city.reject("metros", "must divide the number of sites");
  const TomlTable limits = top->table("limits");
  visit_limits(scenario.limits, KeyReader(limits));
  read_groups(*top, scenario);
  if (top->ok()) {
    for (const TomlTable& table : top->tables("events")) add_with_repeats(table, scenario);
  }
  if (const Result<> read = top->finish(); !read) return fail(read.error());
  std::ranges::stable_sort(scenario.events, {}, &Event::at);
  if (const Result<> applied = apply(overrides, scenario); !applied) return fail(applied.error());
  return scenario;
}

}  // namespace sidelink::lab
