// What the checker must know of a run besides its events: who drives with whom, and the few figures of the
// scenario that the promises name. It is kept as DIR/run.json.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace sidelink::lab::record {

inline constexpr const char* kRunFile = "run.json";
inline constexpr const char* kSummaryFile = "summary.json";
inline constexpr const char* kReportFile = "report.html";

struct GroupInfo {
  Duration leg_delay_min{};  // the least delay of one cellular leg; with traces, the least in any of them
  uint32_t overhead_bytes = 28;
  // The video's nominal rate. Version 1 does not have it, and its runs are not held to the rules that need
  // it.
  double video_bytes_per_s = 0;
  double fps = 0;
  bool generated = true;
  bool adaptive = false;
  Duration capture_time{};    // from the sensor until the picture is in memory
  Duration decode_time{};     // of a whole picture
  Duration encode_time{};     // the same
  std::string description;    // for the report
  bool shared_clock = false;  // its cars trust their wall clocks
  bool clocks_off = false;    // which are further from true time than they are told, even with no fault
  bool own_encoder = false;   // or frames that stand in for its
  double station_share = 1;   // of any second, for which a car may send

  double frame_bytes() const { return fps > 0 ? video_bytes_per_s / fps : 0; }
};

struct ConvoyInfo {
  uint32_t group = 0;
  std::vector<CarId> cars;
  std::vector<double> drifts_ppm{};  // of their clocks; empty if all are alike
  bool urgent = false;               // its viewers' wishes
};

// Sizes are 0 where there is no limit.
struct LimitsInfo {
  int64_t car_bytes = 0;
  int64_t total_bytes = 0;
  std::vector<CarId> stopped{};
  Instant stopped_from{};  // when the relays got those settings
  Instant stopped_until{};
  Instant month_until = kNever;  // until then, no two clocks can have started another month

  bool any() const { return car_bytes > 0 || total_bytes > 0 || stopped_from != Instant{}; }
};

struct RunInfo {
  std::string mode;      // "sim" or "run"
  std::string scenario;  // its name, for the report
  uint64_t seed = 0;
  Duration duration{};  // cameras stop by then; the records go on while the run settles
  double budget_share = 0.08;
  bool repair = true;
  bool direct_resend = false;
  Duration backhaul_delay{};
  std::vector<std::vector<SiteId>> neighbours;  // one list a site
  std::vector<GroupInfo> groups;
  std::vector<ConvoyInfo> convoys;  // of the whole run, on every machine
  double cell_uplink_mbps = 200;
  std::optional<WallTime> wall_at_start;  // the true time
  uint32_t wrong_clocks = 0;              // of cars and relays, over a second off
  bool weeks = false;                     // wall clocks skip days, and a timer closes them
  Duration day_every{};                   // how often they skip one, if that is on record
  Duration days_from{};
  bool has_all_feedback = true;  // before version 5, plain feedback was kept only on shared channels
  LimitsInfo limits{};
};

// Starts a run's records: makes the folder, removes any earlier run's records and verdict, and writes
// run.json. Call it once on each machine, before any Recorder is opened.
Result<> begin_records(const std::filesystem::path& folder, const RunInfo& run);

Result<> write_run_info(const std::filesystem::path& folder, const RunInfo& run);
Result<RunInfo> read_run_info(const std::filesystem::path& folder);

}  // namespace sidelink::lab::record
