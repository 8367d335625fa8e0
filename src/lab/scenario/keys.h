// Every plain key of a scenario file with its limits, listed once for both the reader and the writer. A
// visitor has one call for each type of value.
#pragma once

#include "lab/scenario/scenario.h"

namespace sidelink::lab {

inline constexpr double kSecondsMax = 30 * 86400;
inline constexpr double kMsMax = kSecondsMax * 1e3;
inline constexpr uint32_t kCarsMax = 1'000'000;
inline constexpr uint32_t kConvoyCarsMax = 200;
inline constexpr uint32_t kChannelCarsMax = 1000;

struct Limits {
  double min = 0;
  double max = 1;

  constexpr bool allow(double value) const { return value >= min && value <= max; }
};
inline constexpr Limits kShare{0, 1};
inline constexpr Limits kSeconds{0, kSecondsMax};
inline constexpr Limits kMs{0, kMsMax};
inline constexpr Limits kCodecMs{0, 1000};
inline constexpr Limits kMbps{0.001, 1e9};
inline constexpr Limits kDuration{0.001, kSecondsMax};

void visit_city(auto& city, auto&& key) {
  key("sites", city.sites, Limits{1, 1024});
  key("domains", city.domains, Limits{0, 1024});
  key("metros", city.metros, Limits{1, 100});
  key("metro_delay_ms", city.metro_delay_ms, kMs);
  key("backhaul_delay_ms", city.backhaul_delay_ms, kMs);
  key("backhaul_loss", city.backhaul_loss, kShare);
  key("cells_per_site", city.cells_per_site, Limits{1, 1000});
  key("cell_uplink_mbps", city.cell_uplink_mbps, kMbps);
  key("cell_downlink_mbps", city.cell_downlink_mbps, kMbps);
  key("close_at_s", city.close_at_s, kSeconds);
  key("heal_after_s", city.heal_after_s, kSeconds);
  key("day_s", city.day_s, kSeconds);
  key("days_from_s", city.days_from_s, kSeconds);
}

void visit_limits(auto& limits, auto&& key) {
  key("car_bytes", limits.car_bytes, Limits{0, UINT32_MAX});
  key("total_bytes", limits.total_bytes, Limits{0, UINT32_MAX});
  key("stopped_share", limits.stopped_share, kShare);
  key("stopped_s", limits.stopped_s, kSeconds);
}

void visit_video(auto& video, auto&& key) {
  key("bitrate_mbps", video.bitrate_mbps, Limits{0.001, 1000});
  key("fps", video.fps, Limits{1, 1000});
  key("size_spread", video.size_spread, kShare);
  key("capture_ms", video.capture_ms, kCodecMs);
  key("readout_ms", video.readout_ms, kCodecMs);
  key("encode_ms", video.encode_ms, kCodecMs);
  key("built_in", video.built_in);
  key("detail", video.detail, Limits{1, 10});
  key("triggered", video.triggered);
  key("keyframe_every", video.keyframe_every, Limits{0, 1e6});
  key("keyframe_on_request", video.keyframe_on_request);
  key("stock_player", video.stock_player);
  key("keyframe_ratio", video.keyframe_ratio, Limits{0.01, 1000});
  key("width", video.width, Limits{16, 4096});
  key("height", video.height, Limits{16, 4096});
}

void visit_direct(auto& direct, auto&& key) {
  key("rate_mbps", direct.rate_mbps, kMbps);
  key("delay_ms", direct.delay_ms, kMs);
  key("reorder_share", direct.reorder_share, kShare);
  key("reorder_ms", direct.reorder_ms, kMs);
  key("duplicate_share", direct.duplicate_share, kShare);
  key("fade_loss", direct.fade_loss, kShare);
  key("fade_ms", direct.fade_ms, Limits{0.01, kMsMax});
  key("burst_loss", direct.burst_loss, kShare);
  key("burst_s", direct.burst_s, kSeconds);
  key("burst_level", direct.burst_level, kShare);
  key("shared", direct.shared, kShare);
  key("at_receiver", direct.at_receiver, kShare);
  key("channel_share", direct.channel_share, Limits{0.05, 1});
  key("station_share", direct.station_share, Limits{0.03, 1});
  key("turns", direct.turns);
  key("priority", direct.priority);
  key("crowding", direct.crowding, Limits{0, 1000});
  key("gives_busy_share", direct.gives_busy_share);
}

void visit_nr_v2x(auto& radio, auto&& key) {
  key("bandwidth_mhz", radio.bandwidth_mhz, Limits{10, 40});
  key("subcarrier_khz", radio.subcarrier_khz, Limits{15, 60});
  key("mcs", radio.mcs, Limits{0, 28});
  key("shannon_share", radio.shannon_share, Limits{0.1, 1});
  key("lead_ms", radio.lead_ms, Limits{0.25, 4});
  key("window_ms", radio.window_ms, Limits{1, 100});
  key("short_window_ms", radio.short_window_ms, Limits{1, 100});
  key("keep_chance", radio.keep_chance, Limits{0, 0.8});
  key("threshold_dbm", radio.threshold_dbm, Limits{-128, 0});
  key("timing_lost_share", radio.timing_lost_share, kShare);
  key("timing_lost_s", radio.timing_lost_s, kDuration);
  key("described", radio.described);
}

void visit_cellular(auto& cellular, auto&& key) {
  key("leg_delay_ms", cellular.leg_delay_ms, kMs);
  key("hold_ms", cellular.hold_ms, kMs);
  key("spike_ms", cellular.spike_ms, kMs);
  key("spike_share", cellular.spike_share, kShare);
  key("spike_length_ms", cellular.spike_length_ms, kMs);
  key("loss", cellular.loss, kShare);
  key("duplicate_share", cellular.duplicate_share, kShare);
  key("overhead_bytes", cellular.overhead_bytes, Limits{0, 1000});
  key("handoff_outage_ms", cellular.handoff_outage_ms, kMs);
  key("handoff_new_address", cellular.handoff_new_address);
  key("silent_outages", cellular.silent_outages);
  key("drx_inactivity_ms", cellular.drx_inactivity_ms, Limits{0, 2560});
  key("drx_on_ms", cellular.drx_on_ms, Limits{1, 1600});
  key("drx_short_cycle_ms", cellular.drx_short_cycle_ms, Limits{2, 640});
  key("drx_short_cycles", cellular.drx_short_cycles, Limits{0, 16});
  key("drx_long_cycle_ms", cellular.drx_long_cycle_ms, Limits{10, 10240});
}

void visit_corner(auto& corner, auto&& key) {
  key("degrees", corner.degrees, Limits{0, 135});
  key("radius_m", corner.radius_m, Limits{0, 150});
  key("speed_kmh", corner.speed_kmh, Limits{10, 100});
  key("approach_enrolled", corner.approach_enrolled);
  key("hidden_range_m", corner.hidden_range_m, Limits{1, 1000});
  key("fixes_per_s", corner.gnss.fixes_per_s, Limits{1, 10});
  key("scatter_m", corner.gnss.scatter_m, Limits{0, 50});
  key("own_m", corner.gnss.own_m, Limits{0, 50});
  key("shared_m", corner.gnss.shared_m, Limits{0, 50});
  key("corner_at_s", corner.corner_at_s, Limits{5, 60});
  key("every_s", corner.every_s, Limits{7, 120});
}

// `cars` and `sites` depend on other keys, and are not listed.
void visit_group(auto& group, auto&& key) {
  key("count", group.count, Limits{0, kCarsMax});
  key("receivers", group.receivers, Limits{1, 3});
  key("chain", group.chain);
  key("channel", group.channel, Limits{0, kChannelCarsMax});
  key("road_spacing_m", group.road_spacing_m, Limits{0, 1e5});
  key("road_speed_kmh", group.road_speed_kmh, Limits{0, 300});
  key("beacons", group.beacons);
  key("urgent_share", group.urgent_share, kShare);
  key("cellular_alone", group.cellular_alone);
  key("cell", group.cell, Limits{0, 1000});
  key("names_cell", group.names_cell);
  key("handoff_every_s", group.handoff_every_s, kSeconds);
  key("handoff_gap_s", group.handoff_gap_s, kSeconds);
  key("trip_share", group.trip_share, kShare);
  key("trip_s", group.trip_s, kSeconds);
  key("trips_end_s", group.trips_end_s, kSeconds);
  key("start_s", group.start_s, kSeconds);
  key("join_s", group.join_s, kSeconds);
  key("session_s", group.session_s, kSeconds);
  key("idle_s", group.idle_s, kSeconds);
  key("clock_offset_ms", group.clock_offset_ms, Limits{-kMsMax, kMsMax});
  key("clock_drift_ppm", group.clock_drift_ppm, Limits{-1e5, 1e5});
  key("shared_clock_ms", group.shared_clock_ms, kMs);
}

inline const std::vector<std::string_view> kDiskFateNames = {"kept", "power_loss", "empty", "old"};
inline const std::vector<std::string_view> kCutFromNames = {"all", "cars", "relays"};
inline const std::vector<std::string_view> kPlacementNames = {"spread", "zipf"};

}  // namespace sidelink::lab
