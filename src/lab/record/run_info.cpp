#include "lab/record/run_info.h"

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "lab/record/block_file.h"

namespace sidelink::lab::record {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

json describe(const RunInfo& run) {
  json groups = json::array();
  for (const GroupInfo& group : run.groups)
    groups.push_back({{"leg_delay_min_us", group.leg_delay_min.count()},
                      {"overhead_bytes", group.overhead_bytes},
                      {"video_bytes_per_s", group.video_bytes_per_s},
                      {"fps", group.fps},
                      {"generated", group.generated},
                      {"adaptive", group.adaptive},
                      {"capture_us", group.capture_time.count()},
                      {"decode_us", group.decode_time.count()},
                      {"encode_us", group.encode_time.count()},
                      {"description", group.description},
                      {"shared_clock", group.shared_clock},
                      {"clocks_off", group.clocks_off},
                      {"own_encoder", group.own_encoder},
                      {"station_share", group.station_share}});
  json convoys = json::array();
  for (const ConvoyInfo& convoy : run.convoys)
    convoys.push_back({{"group", convoy.group},
                       {"cars", convoy.cars},
                       {"drifts_ppm", convoy.drifts_ppm},
                       {"urgent", convoy.urgent}});
  return {
      {"version", kFormatVersion},
      {"mode", run.mode},
      {"scenario", run.scenario},
      {"seed", run.seed},
      {"duration_us", run.duration.count()},
      {"budget_share", run.budget_share},
      {"repair", run.repair},
      {"direct_resend", run.direct_resend},
      {"backhaul_delay_us", run.backhaul_delay.count()},
      {"cell_uplink_mbps", run.cell_uplink_mbps},
      {"wall_at_start_s", run.wall_at_start ? json(run.wall_at_start->time_since_epoch().count()) : json()},
      {"wrong_clocks", run.wrong_clocks},
      {"weeks", run.weeks},
      {"day_every_us", run.day_every.count()},
      {"days_from_us", run.days_from.count()},
      {"limits",
       {{"car_bytes", run.limits.car_bytes},
        {"total_bytes", run.limits.total_bytes},
        {"stopped", run.limits.stopped},
        {"stopped_from_us", run.limits.stopped_from.time_since_epoch().count()},
        {"stopped_until_us", run.limits.stopped_until.time_since_epoch().count()},
        {"month_until_us", run.limits.month_until.time_since_epoch().count()}}},
      {"neighbours", run.neighbours},
      {"groups", groups},
      {"convoys", convoys}};
}

RunInfo interpret(const json& in) {
  const auto span = [](const json& microseconds) { return Duration{microseconds.get<int64_t>()}; };
  RunInfo run{
      in.at("mode"),         in.at("scenario"), in.at("seed"),          span(in.at("duration_us")),
      in.at("budget_share"), in.at("repair"),   in.at("direct_resend"), span(in.at("backhaul_delay_us")),
      in.at("neighbours")};
  for (const json& group : in.at("groups"))
    run.groups.push_back({span(group.at("leg_delay_min_us")), group.at("overhead_bytes"),
                          group.value("video_bytes_per_s", 0.0), group.value("fps", 0.0),
                          group.value("generated", true), group.value("adaptive", false),
                          Duration{group.value("capture_us", 0)}, Duration{group.value("decode_us", 0)},
                          Duration{group.value("encode_us", 0)}, group.value("description", ""),
                          group.value("shared_clock", false), group.value("clocks_off", false),
                          group.value("own_encoder", false), group.value("station_share", 1.0)});
  for (const json& convoy : in.at("convoys"))
    run.convoys.push_back({convoy.at("group"), convoy.at("cars"),
                           convoy.value("drifts_ppm", std::vector<double>()), convoy.value("urgent", false)});
  run.cell_uplink_mbps = in.value("cell_uplink_mbps", run.cell_uplink_mbps);
  if (const json wall = in.value("wall_at_start_s", json()); !wall.is_null())
    run.wall_at_start = WallTime{std::chrono::seconds{wall.get<int64_t>()}};
  run.wrong_clocks = in.value("wrong_clocks", run.wrong_clocks);
  run.weeks = in.value("weeks", run.weeks);
  run.day_every = Duration{in.value("day_every_us", int64_t{})};
  run.days_from = Duration{in.value("days_from_us", int64_t{})};
  if (const json limits = in.value("limits", json()); !limits.is_null())
    run.limits = {limits.at("car_bytes"),
                  limits.at("total_bytes"),
                  limits.at("stopped"),
                  Instant{span(limits.at("stopped_from_us"))},
                  Instant{span(limits.at("stopped_until_us"))},
                  Instant{span(limits.at("month_until_us"))}};
  run.has_all_feedback = in.at("version") >= 5;
  return run;
}

Result<> validate(const RunInfo& run) {
  std::set<CarId> cars;
  for (const ConvoyInfo& convoy : run.convoys) {
    if (convoy.group >= run.groups.size())
      return fail("a convoy names group {}, which is not listed", convoy.group);
    for (const CarId car : convoy.cars)
      if (!cars.insert(car).second) return fail("car {} is listed twice", raw(car));
  }
  for (const auto& neighbours : run.neighbours)
    for (const SiteId site : neighbours)
      if (raw(site) >= run.neighbours.size())
        return fail("site {} is a neighbour, but is not listed", raw(site));
  return {};
}

}  // namespace

Result<> begin_records(const fs::path& folder, const RunInfo& run) {
  const fs::path records = folder / kRecordsFolder;
  try {
    fs::create_directories(records);
    for (const char* name : {kSummaryFile, kReportFile}) fs::remove(folder / name);
    for (const auto& entry : fs::directory_iterator(records))
      if (entry.path().extension() == kRecordsExtension) fs::remove(entry.path());
  } catch (const fs::filesystem_error& error) {
    return fail("{}: cannot keep records there: {}", folder.string(), error.code().message());
  }
  return write_run_info(folder, run);
}

Result<> write_run_info(const fs::path& folder, const RunInfo& run) {
  const fs::path path = folder / kRunFile;
  std::ofstream file(path);
  file << describe(run).dump(-1, ' ', false, json::error_handler_t::replace) << '\n';
  if (!file.flush()) return fail("{}: cannot write it", path.string());
  return {};
}

Result<RunInfo> read_run_info(const fs::path& folder) {
  const fs::path path = folder / kRunFile;
  std::ifstream file(path);
  if (!file)
    return fail("{}: cannot read it; give the --out folder of `sidelink run` or `sim`", path.string());
  try {
    const json in = json::parse(file);
    if (in.at("version") < 1 || in.at("version") > kFormatVersion)
      return fail("{}: records of version {}, and this program reads 1 to {}", path.string(),
                  in.at("version").dump(), kFormatVersion);
    RunInfo run = interpret(in);
    if (const auto valid = validate(run); !valid) return fail("{}: {}", path.string(), valid.error().message);
    return run;
  } catch (const std::exception& error) {
    return fail("{}: {}", path.string(), error.what());
  }
}

}  // namespace sidelink::lab::record
