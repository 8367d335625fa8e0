#include "lab/world/run_records.h"

#include <cmath>

#include "lab/scenario/draw.h"
#include "lab/scenario/plan.h"
#include "lab/scenario/wall_clocks.h"
#include "lab/world/interfaces.h"
#include "wire/month.h"

namespace sidelink::lab {
namespace {

// What cars see of a second process: each turn freezes the relay that they were using, and the second's last
// turn ends in the loss of its disk.
void record_second_process(const Event& event, SiteId site, record::Recorder& recorder) {
  using enum record::RelayProcess;
  const std::vector<RunTime> turns = event.turns();
  RunTime second_ends = event.until;
  for (size_t turn = 0; turn < turns.size(); ++turn) {
    const RunTime at = turns[turn];
    recorder.add(
        record::SiteFault{.at = recorded(at),
                          .site = site,
                          .trouble = record::SiteTrouble::kPaused,
                          .until = recorded(at + 1us),
                          .process = event.is_second_turn(at) ? kFirst : kSecond,
                          .frozen_for = (turn + 1 < turns.size() ? turns[turn + 1] : event.until) - at});
    second_ends = event.is_second_turn(at) ? event.until : at;
  }
  recorder.add(record::SiteFault{.at = recorded(second_ends),
                                 .site = site,
                                 .trouble = record::SiteTrouble::kKilled,
                                 .until = recorded(second_ends + 1us),
                                 .disk_lost_from = recorded(event.at),
                                 .process = kSecond});
}

std::string span_in_words(double ms) {
  constexpr std::array kUnits{std::pair{365.25 * 86'400e3, "years"}, std::pair{86'400e3, "days"},
                              std::pair{3'600e3, "hours"}, std::pair{1e3, "s"}};
  for (const auto& [unit_ms, name] : kUnits)
    if (std::abs(ms) >= 2 * unit_ms) return fmt::format("{:.4g} {}", std::abs(ms) / unit_ms, name);
  return fmt::format("{:.4g} ms", std::abs(ms));
}

void record_remarks(const Scenario& scenario, const Event& event, record::Recorder& recorder) {
  record::Remark remark{recorded(event.at), recorded(event.until), {}, name_of(event.fault)};
  if (event.fault == Fault::kDetour) {
    remark.where = fmt::format("car {}", raw(car_at(scenario, event.convoy, event.car)));
    return recorder.add(remark);
  }
  if (event.fault == Fault::kRelayClockStep) {
    remark.until = remark.at;
    remark.how =
        fmt::format("It moves {} by {}.", event.ms < 0 ? "back" : "forward", span_in_words(event.ms));
  } else if (event.group || (event.fault == Fault::kBlackout && event.car != 0)) {
    remark.amends = record::SiteTrouble::kBlackout;
    remark.loss_percent = static_cast<uint8_t>(std::lround(100 * event.level));
    remark.what = std::to_string(event.car);
    if (event.group) remark.how = fmt::format("It hits only group {}.", *event.group);
  } else if (event.fault != Fault::kRetire && !event.runs_a_second_process()) {
    return;
  }
  for (const SiteId site : event.sites) {
    remark.where = fmt::format("site {}", raw(site));
    recorder.add(remark);
  }
}

double clock_error_ms_max(const Scenario& scenario, const Group& group) {
  const auto most = [](const Range& range) { return std::max(-range.low, range.high); };
  return most(group.clock_offset_ms) + most(group.clock_drift_ppm) * scenario.duration_s / 1000;
}

// What most often sets a group apart from the others.
std::string describe(const Scenario& scenario, const Group& group) {
  std::string words = fmt::format("{} × {} {} at {:g} Mbps", group.count, group.cars,
                                  group.chain ? "cars in a chain" : "cars", group.video.bitrate_mbps);
  if (group.corner) words += ", at a corner";
  if (group.direct.nr_v2x) words += ", on C-V2X";
  if (group.channel == 1) words += ", each on its own channel";
  if (group.channel > 1) words += fmt::format(", {} to a channel", group.channel);
  if (group.road_spacing_m > 0)
    words += fmt::format(", {} every {:g} m of a road",
                         group.road_speed_kmh.high > 0 ? "driving" : "standing", group.road_spacing_m);
  if (group.cellular_alone && scenario.policy.direct_resend) words += ", without resends";
  if (group.beacons) words += ", with beacons";
  if (group.handoff_every_s.high > 0) words += ", with handoffs";
  if (group.trip_share > 0) words += ", between metros";
  if (group.session_s.high > 0) words += ", in short sessions";
  return words;
}

Duration wall_error_max(const Scenario& scenario) {
  double ms = 0;
  for (const Group& group : scenario.groups)
    ms = std::max({ms, -group.clock_offset_ms.low, group.clock_offset_ms.high});
  for (const Event& event : scenario.events)
    if (event.fault == Fault::kClockStep || event.fault == Fault::kRelayClockStep) ms += std::abs(event.ms);
  return from_ms(ms);
}

// The relays get new settings at whole seconds. Two clocks that are wrong alike can start a month.
record::LimitsInfo limits_of(const Scenario& scenario) {
  const LimitsSpec& spec = scenario.limits;
  const auto month_at = [&](RunTime time, Duration off) {
    return wire::month_of(simulated_time(scenario, time) + std::chrono::floor<std::chrono::seconds>(off));
  };
  record::LimitsInfo limits{
      .car_bytes = spec.car_bytes,
      .total_bytes = spec.total_bytes,
      .stopped_from = recorded(from_seconds(std::max(1.0, std::ceil(spec.stopped_s.low)))),
      .stopped_until = recorded(from_seconds(std::ceil(spec.stopped_s.high)))};
  const Duration error =
      kClocksAgreeWithin + (wrong_clock_count(scenario) < 2 ? 0us : wall_error_max(scenario));
  for (RunTime time{}; time < scenario.duration() + 1min && limits.month_until == kNever; time += 1s) {
    if (month_at(time, error) != month_at(0s, -error)) limits.month_until = recorded(time);
  }
  for (uint32_t car = 1; spec.stopped_share > 0 && car <= scenario.car_count(); ++car) {
    if (Dice(scenario.seed).of("stopped")[car].chance(spec.stopped_share))
      limits.stopped.push_back(CarId{car});
  }
  return limits;
}

}  // namespace

record::RunInfo run_info(const Scenario& scenario, const std::string& mode) {
  record::RunInfo info{.mode = mode,
                       .scenario = scenario.name,
                       .seed = scenario.seed,
                       .duration = scenario.duration(),
                       .budget_share = scenario.policy.budget_percent / 100,
                       .repair = scenario.policy.repair,
                       .direct_resend = scenario.policy.direct_resend,
                       .backhaul_delay = scenario.city.backhaul_delay(),
                       .cell_uplink_mbps = scenario.city.cell_uplink_mbps};
  if (mode == "sim") info.wall_at_start = simulated_start(scenario);
  if (scenario.limits.any()) info.limits = limits_of(scenario);
  info.wrong_clocks = wrong_clock_count(scenario);
  info.weeks = scenario.city.day_s > 0;
  info.day_every = from_seconds(scenario.city.day_s);
  info.days_from = from_seconds(scenario.city.days_from_s);
  for (uint32_t site = 0; site < scenario.city.sites; ++site)
    info.neighbours.push_back(scenario.city.neighbours(static_cast<SiteId>(site)));
  for (const Group& group : scenario.groups)
    info.groups.push_back(
        {group.cellular.leg_delay_min(), group.cellular.overhead_bytes, group.video.bytes_per_s(),
         group.video.fps, group.video.file.empty(), group.video.adapts(), from_ms(group.video.capture_ms),
         group.video.decode_time(), from_ms(group.video.encode_ms), describe(scenario, group),
         group.shared_clock_ms > 0, clock_error_ms_max(scenario, group) > group.shared_clock_ms,
         group.video.built_in || !group.video.file.empty(), group.direct.station_share});
  for (uint32_t convoy = 0; convoy < scenario.convoy_count(); ++convoy) {
    record::ConvoyInfo& added = info.convoys.emplace_back(record::ConvoyInfo{group_of(scenario, convoy)});
    added.urgent = is_urgent(scenario, convoy);
    for (uint32_t position = 0; position < scenario.groups[added.group].cars; ++position)
      added.cars.push_back(car_at(scenario, convoy, position));
    if (const Range& drift = scenario.groups[added.group].clock_drift_ppm; drift.low == drift.high) continue;
    for (const CarPlan& car : plan_convoy(scenario, convoy).cars)
      added.drifts_ppm.push_back(car.clock.drift_ppm);
  }
  return info;
}

void record_site_fault(const Scenario& scenario, const Event& event, record::Recorder& recorder) {
  record_remarks(scenario, event, recorder);
  if (event.runs_a_second_process()) {
    for (const SiteId site : event.sites) record_second_process(event, site, recorder);
    return;
  }
  // These excuse no violation.
  if (event.fault == Fault::kRelayClockStep || event.fault == Fault::kRetire) return;
  using record::SiteTrouble;
  constexpr std::array kTroubles = {
      SiteTrouble::kBlackout, SiteTrouble::kCellOutage, SiteTrouble::kKilled,
      SiteTrouble::kPaused,   SiteTrouble::kCut,        SiteTrouble::kSlowDisk,
      SiteTrouble::kFullDisk, SiteTrouble::kLagging,    SiteTrouble::kRepairsDropped,
      SiteTrouble::kFlooded};
  for (const SiteId site : event.sites) {
    record::SiteFault fault{recorded(event.at), site, kTroubles.at(raw(event.fault)), recorded(event.until)};
    fault.loss_percent = static_cast<uint8_t>(std::lround(100 * event.level));
    if (event.fault == Fault::kSlowDisk) fault.sync_extra = from_ms(event.ms);
    if (event.disk == DiskFate::kEmpty) fault.disk_lost_from = recorded({});
    if (event.disk == DiskFate::kOld) fault.disk_lost_from = recorded(std::max(event.at - kOldDiskAge, 0us));
    if (event.fault == Fault::kCut) {
      fault.cut_from_cars = event.cuts_cars();
      fault.one_way = event.one_way;
      for (uint32_t number = 0; number < scenario.city.sites; ++number) {
        const auto other = static_cast<SiteId>(number);
        if (other != site && event.cuts_relay(other)) fault.cut_from_sites.push_back(other);
      }
    }
    recorder.add(fault);
    if (event.disk == DiskFate::kPowerLoss) recorder.add(record::PowerCut{fault.at, site});
    if (event.fault == Fault::kBlackout && event.car != 0)
      recorder.add(record::BlackoutOfOne{fault.at, site, fault.until, event.car});
  }
}

}  // namespace sidelink::lab
