// Writes a scenario out as a file.
#include <fmt/format.h>

#include <algorithm>

#include "base/toml_table.h"
#include "lab/scenario/file.h"
#include "lab/scenario/keys.h"

namespace sidelink::lab {
namespace {

class KeyWriter {
 public:
  explicit KeyWriter(std::string& out) : out_(out) {}

  void heading(const char* name) const { out_ += fmt::format("\n{}\n", name); }
  void text(const char* key, std::string_view value) const { (*this)(key, toml_quoted(value)); }

  void operator()(const char* key, const auto& value, Limits = {}) const {
    out_ += fmt::format("{} = {}\n", key, value);
  }
  void operator()(const char* key, const Range& range, Limits) const {
    (*this)(key, fmt::format("[{}, {}]", range.low, range.high));
  }

  void sites(const char* key, const std::vector<SiteId>& sites) const {
    list(key, sites, [](SiteId site) { return std::to_string(raw(site)); });
  }
  void roles(const char* key, const std::vector<Role>& roles) const {
    list(key, roles, [](Role role) { return toml_quoted(kRoleNames[raw(role)]); });
  }
  void traces(const Traces& traces) const {
    if (!traces.empty())
      list("traces", traces, [](const auto& trace) { return toml_quoted(trace->file.string()); });
  }

 private:
  void list(const char* key, const auto& items, const auto& spell) const {
    std::vector<std::string> spelled(items.size());
    std::ranges::transform(items, spelled.begin(), spell);
    (*this)(key, fmt::format("[{}]", fmt::join(spelled, ", ")));
  }

  std::string& out_;
};

void write_group(const Group& group, const KeyWriter& key) {
  key.heading("[[convoys]]");
  visit_group(group, key);
  key("cars", group.cars);
  if (group.placement == Placement::kListed) {
    key.sites("sites", group.sites);
  } else {
    key.text("sites", kPlacementNames[raw(group.placement)]);
  }
  if (group.corner) {
    key.heading("[convoys.corner]");
    key.text("layout", kLayoutNames[raw(group.corner->layout)]);
    key.roles("cameras", group.corner->cameras);
    key.text("told", kToldNames[raw(group.corner->told)]);
    visit_corner(*group.corner, key);
  }
  key.heading("[convoys.video]");
  visit_video(group.video, key);
  if (group.video.adaptive) key("adaptive", *group.video.adaptive);
  if (group.video.decode_ms) key("decode_ms", *group.video.decode_ms);
  if (!group.video.file.empty()) key.text("file", group.video.file.string());
  key.heading("[convoys.direct]");
  visit_direct(group.direct, key);
  key.traces(group.direct.traces);
  if (group.direct.nr_v2x) {
    key.heading("[convoys.direct.nr_v2x]");
    visit_nr_v2x(*group.direct.nr_v2x, key);
  }
  key.heading("[convoys.cellular]");
  visit_cellular(group.cellular, key);
  key.traces(group.cellular.traces);
}

void write_event(const Event& event, const KeyWriter& key) {
  key.heading("[[events]]");
  key("at_s", to_seconds(event.at));
  key.text("do", name_of(event.fault));
  if (event.until != kEndOfTime) key("for_s", to_seconds(event.until - event.at));
  if (strikes_a_car(event.fault)) {
    key("convoy", event.convoy);
    key("car", event.car);
  } else {
    key.sites("site", event.sites);
  }
  if (event.fault == Fault::kClockStep || event.fault == Fault::kRelayClockStep ||
      event.fault == Fault::kSlowDisk || event.fault == Fault::kLag || event.fault == Fault::kSlowLeg)
    key("ms", event.ms);
  if (event.fault == Fault::kFlood) key("load", event.load);
  if (event.rolls_back_a_car()) key("ms", event.ms);
  if (event.fault == Fault::kKill || event.rolls_back_a_car())
    key.text("disk", kDiskFateNames[raw(event.disk)]);
  if (event.fault == Fault::kBlackout) key("level", event.level);
  if (event.fault == Fault::kBlackout && event.car != 0) key("car", event.car);
  if (event.group) key("group", *event.group);
  if (event.fault != Fault::kCut) return;
  key("one_way", event.one_way);
  key("held", event.held);
  event.from == CutFrom::kListed ? key.sites("from", event.from_sites)
                                 : key.text("from", kCutFromNames[raw(event.from)]);
}

}  // namespace

std::string to_toml(const Scenario& scenario) {
  std::string out;
  const KeyWriter key(out);
  key("seed", static_cast<int64_t>(scenario.seed));
  key("duration_s", scenario.duration_s);
  key("midnight_at_s", static_cast<uint32_t>(scenario.midnight_at.count()));
  key("direct_resend", scenario.policy.direct_resend);
  key.heading("[city]");
  visit_city(scenario.city, key);
  if (scenario.limits.any()) {
    key.heading("[limits]");
    visit_limits(scenario.limits, key);
  }
  for (const Group& group : scenario.groups) write_group(group, key);
  for (const Event& event : scenario.events) write_event(event, key);
  return out;
}

}  // namespace sidelink::lab
