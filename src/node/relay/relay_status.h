// What a relay tells `sidelink status` about itself.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace sidelink::node {

// The month's spending against its limits, as one relay last read it.
struct MonthReport {
  struct Limit {
    std::string name;
    int64_t limit = 0;
    int64_t spent = 0;
    int64_t excess_max = 0;  // the most by which it can be passed
  };

  double age_s = 0;
  int64_t began_s = 0;  // 0 until the first reading
  int64_t ends_s = 0;
  int64_t spent = 0;
  std::vector<Limit> limits;
  uint64_t cars_near_limit = 0;
  uint64_t cars_at_limit = 0;
  uint64_t cars_heading_past = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MonthReport::Limit, name, limit, spent, excess_max)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MonthReport, age_s, began_s, ends_s, spent, limits,
                                                cars_near_limit, cars_at_limit, cars_heading_past)

// What a relay's counters have done of late.
struct Recent {
  double span_s = 0;
  std::map<std::string, uint64_t> growth;  // by the counters' names
  // When its cars last all fell silent, how many streams were cut short, and how many cars said goodbye.
  double silence_age_s = 0;
  uint64_t streams_lost = 0;
  uint64_t cars_left = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Recent, span_s, growth, silence_age_s, streams_lost,
                                                cars_left)

// Missing keys take their defaults, so that releases can differ.
struct RelayStatus {
  std::string trouble;  // why it is not ready; empty if it is
  std::string version;
  std::map<std::string, uint64_t> cars_by_version;  // its part of the city's cars, as is the next
  uint64_t cars_expiring = 0;
  std::map<uint32_t, uint64_t> cars_by_settings;                  // by the rank of their slips
  uint32_t settings_rank = 0;                                     // of those that it has
  std::map<std::string, std::pair<uint32_t, uint64_t>> editions;  // the version and digest of each
  bool cars_counted = true;                                       // since its ledger first caught up
  uint32_t city_version = 0;
  std::string city_digest;
  uint32_t city_records = 0;
  std::string reload_error;  // of the last reload
  uint64_t uptime_s = 0;
  int64_t time_s = 0;  // by its own clock, since 1970
  uint64_t cars = 0;
  uint64_t streams = 0;
  uint64_t peers = 0;
  uint64_t peers_reachable = 0;
  std::vector<uint16_t> peers_heard;  // which those are
  uint64_t shards = 0;
  uint64_t shards_caught_up = 0;
  uint64_t entries_waiting = 0;
  bool moving = false;
  bool disk_failing = false;
  bool file_damaged = false;
  uint64_t day_files_lacking = 0;
  uint64_t shards_without_majority = 0;   // too few of their homes are in its reach
  std::vector<uint16_t> missing;          // the sites without which it cannot catch up
  bool past_cover = false;                // with theirs, more disks would be lost than the ledger covers
  uint64_t shards_stranded = 0;           // too few of their homes are not written off
  std::map<uint16_t, std::string> twins;  // the sites of which it hears two processes, and where those are
  bool has_limits = false;
  MonthReport month;
  std::vector<uint32_t> car_twins;  // keys that two cars are using
  // Over the last few seconds.
  double datagrams_per_s = 0;
  double cpu_share = 0;
  double hold_ms_p99 = 0;
  uint64_t resident_bytes = 0;
  Recent recent;
  double admitted_share = 1;  // of streams, by its fullest thread
  double cores_busy = 0;      // with cars and the ledger, over the last few seconds
  double query_cpu_s = 0;     // of the threads that answer queries, since it started
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    RelayStatus, trouble, version, cars_by_version, cars_expiring, city_version, city_digest, city_records,
    reload_error, uptime_s, time_s, cars, streams, peers, peers_reachable, shards, shards_caught_up,
    entries_waiting, moving, disk_failing, file_damaged, shards_without_majority, cars_counted, missing,
    past_cover, shards_stranded, twins, datagrams_per_s, cpu_share, hold_ms_p99, resident_bytes,
    cars_by_settings, settings_rank, editions, has_limits, month, car_twins, recent, admitted_share,
    cores_busy, query_cpu_s, day_files_lacking, peers_heard)

}  // namespace sidelink::node
