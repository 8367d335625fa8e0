// All that the checker keeps of the convoys that it has judged. Findings add up, whether they come from two
// convoys, two threads or two machines, and all that needs the whole run is decided from their sum.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "lab/check/late_join.h"

namespace sidelink::lab::check {

// Merges by taking the larger.
struct Peak {
  double value = 0;
  void raise(double to) { value = std::max(value, to); }
  SIDELINK_FIELDS(value)
};

using Counts = std::map<std::string, uint64_t>;
using BySecond = std::map<uint32_t, uint64_t>;

inline uint32_t second_of(Instant at) {
  return static_cast<uint32_t>(std::max<int64_t>(0, at.time_since_epoch() / 1s));
}

// Spans, kept to 0.1 ms, and to 1 ms beyond 100 ms; always rounded up.
struct ExactHistogram {
  std::map<Duration, uint64_t> counts;
  Peak max_ms;

  void add(Duration span);
  uint64_t total() const;
  double quantile_ms(double share) const;
  SIDELINK_FIELDS(counts, max_ms)
};

struct ReceiverCount {
  uint64_t due = 0;
  uint64_t missed = 0;
  SIDELINK_FIELDS(due, missed)
};

// Where the time between capture and display went, summed over shown frames.
struct StageSums {
  uint64_t frames = 0;
  Counts us_by_stage;
  std::map<std::string, ExactHistogram> spans_by_stage;  // and of them all together, as "age"
  SIDELINK_FIELDS(frames, us_by_stage, spans_by_stage)
};

struct FrameSums {
  uint64_t due = 0;
  uint64_t skipped = 0;  // of those, pictures of which no frame was made
  uint64_t shown = 0;
  uint64_t rescued = 0;
  uint64_t viewings = 0;
  uint64_t viewings_without_a_frame = 0;
  uint64_t resent = 0;  // shown thanks to a resend on the direct link
  uint64_t due_in_burst = 0;
  uint64_t viewing_us = 0;
  uint64_t frozen_us = 0;
  uint64_t blank_us = 0;
  uint64_t smooth_us = 0;               // in spans of a viewing that had no freeze
  uint64_t small = 0;                   // shown, and under half the nominal size by choice
  uint64_t reduced = 0;                 // shown, with part of the picture at less than full resolution
  uint64_t view_parts = 0;              // that shown frames covered; a whole one has Narrowed::kWhole
  uint64_t shrunk_without_trouble = 0;  // frames sent, each counted once
  Peak softened_s;                      // small frames for another receiver's sake: the longest stretch
  Peak softened_share;                  // and the most of any minute
  std::map<uint32_t, uint64_t> picture_scores;  // frames due, by PSNR in hundredths of a dB
  ExactHistogram ages;
  StageSums stages_whole;
  StageSums stages_repaired;
  ExactHistogram first;
  ExactHistogram first_outside_bursts;
  ExactHistogram first_urgent;
  Counts causes_in_burst;
  Counts causes_outside_bursts;
  Counts missed_by_packets_lost;
  uint64_t missed_with_foresight = 0;  // this and the next are the ceiling's
  uint64_t missed_with_foresight_no_window = 0;
  std::vector<ReceiverCount> receivers;
  SIDELINK_FIELDS(due, skipped, shown, rescued, viewings, viewings_without_a_frame, resent, due_in_burst,
                  viewing_us, frozen_us, blank_us, smooth_us, small, reduced, view_parts,
                  shrunk_without_trouble, softened_s, softened_share, picture_scores, ages, stages_whole,
                  stages_repaired, first, first_outside_bursts, first_urgent, causes_in_burst,
                  causes_outside_bursts, missed_by_packets_lost, missed_with_foresight,
                  missed_with_foresight_no_window, receivers)
};

struct CellularSums {
  uint64_t streams = 0;
  uint64_t streams_below_floor = 0;
  uint64_t stream_bytes = 0;
  uint64_t stream_us = 0;
  uint64_t bytes = 0;
  uint64_t datagrams = 0;
  uint64_t repair_bytes = 0;
  uint64_t late_bytes = 0;
  uint64_t spurious_bytes = 0;
  Counts bytes_by_use;
  Counts late_bytes_by_cause;
  Counts spurious_bytes_by_cause;
  Peak worst_window_share;
  SIDELINK_FIELDS(streams, streams_below_floor, stream_bytes, stream_us, bytes, datagrams, repair_bytes,
                  late_bytes, spurious_bytes, bytes_by_use, late_bytes_by_cause, spurious_bytes_by_cause,
                  worst_window_share)
};

struct DirectSums {
  uint64_t video_bytes = 0;
  uint64_t other_bytes = 0;
  uint64_t carried = 0;
  uint64_t lost = 0;
  uint64_t packets_carried = 0;  // first transmissions of video, once for each listener
  uint64_t packets_lost = 0;
  uint64_t beacons_due = 0;
  uint64_t beacons_heard = 0;
  SIDELINK_FIELDS(video_bytes, other_bytes, carried, lost, packets_carried, packets_lost, beacons_due,
                  beacons_heard)
};

struct ChannelSums {
  std::map<uint32_t, uint64_t>
      served_while_waiting;  // slots in which a stream waited, by the streams on the air
  Peak neighbours_over_own;  // the mean rate in a stream's range, over its own
  uint64_t yields = 0;
  SIDELINK_FIELDS(served_while_waiting, neighbours_over_own, yields)
};

struct CornerSums {
  uint64_t drives = 0;
  uint64_t due = 0;
  uint64_t picked_in_time = 0;
  uint64_t shown_in_time = 0;
  uint64_t wrong = 0;
  ExactHistogram joins;
  ExactHistogram changes;
  SIDELINK_FIELDS(drives, due, picked_in_time, shown_in_time, wrong, joins, changes)
};

struct GroupSums {
  FrameSums frames;
  CellularSums cellular;
  DirectSums direct;
  ChannelSums channel;
  CornerSums corners;
  SIDELINK_FIELDS(frames, cellular, direct, channel, corners)
};

struct LedgerSums {
  uint64_t metered_bytes = 0;
  uint64_t short_bytes = 0;
  uint64_t over_bytes = 0;
  uint64_t set_aside_bytes = 0;
  uint64_t answers = 0;
  uint64_t acknowledgements = 0;
  uint64_t cars_unanswered = 0;
  // What the entries that cars hold would add to the ledger, and what killed cars forgot.
  uint64_t held_due = 0, held_shown = 0, held_rescued = 0, held_stream_bytes = 0;
  uint64_t joins_under_way = 0;        // viewings that began after their stream had
  uint64_t frames_due_unheard_of = 0;  // by the meter: before a late join, and with no offer heard soon after
  uint64_t frames_asked_in_vain = 0;   // time asked, in frames, for which a halt left none to be captured
  uint64_t skips_untold = 0;           // pictures that an encoder skipped by itself
  // As the cars reported them.
  uint64_t video_answers = 0;
  uint64_t frames_due = 0;
  uint64_t frames_shown = 0;
  uint64_t frames_rescued = 0;
  uint64_t stream_bytes = 0;
  SIDELINK_FIELDS(metered_bytes, short_bytes, over_bytes, set_aside_bytes, answers, acknowledgements,
                  cars_unanswered, held_due, held_shown, held_rescued, held_stream_bytes, joins_under_way,
                  frames_due_unheard_of, frames_asked_in_vain, skips_untold, video_answers, frames_due,
                  frames_shown, frames_rescued, stream_bytes)
};

// After one fault, over the streams that it affected.
struct RescueCount {
  uint64_t repairable = 0;
  uint64_t rescued = 0;
  SIDELINK_FIELDS(repairable, rescued)
};

struct FailoverSums {
  ExactHistogram times;
  Peak whole_wait_ms;             // with the time that the promise excuses
  uint64_t moves_with_fault = 0;  // a car took up a relay other than its site's
  uint64_t moves_without_fault = 0;
  uint64_t first_attaches = 0;                 // of those without a fault: the car had no relay to leave
  std::map<std::string, RescueCount> rescues;  // by fault
  BySecond said_total_spent;                   // cars that began to
  SIDELINK_FIELDS(times, whole_wait_ms, moves_with_fault, moves_without_fault, first_attaches, rescues,
                  said_total_spent)
};

struct RelaySums {
  uint64_t datagrams = 0;
  uint64_t cpu_us = 0;
  uint64_t backhaul_bytes = 0;
  Peak hold_ms_p99;
  Peak rss_mb;
  SIDELINK_FIELDS(datagrams, cpu_us, backhaul_bytes, hold_ms_p99, rss_mb)
};

struct SumsBySecond {
  BySecond due;
  BySecond missed;
  BySecond rescued;
  BySecond stream_bytes;
  BySecond cellular_bytes;
  std::map<uint32_t, Peak> worst_window_share;
  BySecond handoffs;
  SIDELINK_FIELDS(due, missed, rescued, stream_bytes, cellular_bytes, worst_window_share, handoffs)
};

inline constexpr const char* kPowerCut = "power_cut";  // in place of a kill's own name

// A fault as the report draws it.
struct FaultSpan {
  Instant at;
  Instant until;
  std::string where;
  std::string what;
  uint32_t receiver = 0;  // of each convoy there, if it hits only that one
  std::string how;        // what became of a killed relay's disk, or which way a cut ran
  bool drawn = true;      // or a remark stands for it
  SIDELINK_FIELDS(at, until, where, what, receiver, how, drawn)
};

// A way of breaking a promise.
struct Rule {
  const char* promise;
  const char* clause;
};

struct Breaches {
  static constexpr size_t kExamplesMax = 5;

  uint64_t count = 0;
  std::map<Instant, std::string> examples;  // the earliest
  SIDELINK_FIELDS(count, examples)
};

struct Findings {
  std::vector<uint32_t> convoys;
  std::map<std::string, std::map<std::string, Breaches>> violations;  // by promise, then by clause
  std::map<std::string, std::map<std::string, Breaches>> exemptions;
  std::map<uint32_t, GroupSums> groups;
  LedgerSums ledger;
  FailoverSums failover;
  Counts late_sent_by_freeze;
  std::map<SiteId, RelaySums> relays;
  Peak harness_lag_ms_p99;
  SumsBySecond timeline;
  std::vector<FaultSpan> faults;
  std::vector<FaultSpan> remarks;  // which only the report draws
  std::vector<LateJoin> late_joins;
  SIDELINK_FIELDS(convoys, violations, exemptions, groups, ledger, failover, late_sent_by_freeze, relays,
                  harness_lag_ms_p99, timeline, faults, remarks, late_joins)

  void violate(const Rule& rule, Instant at, std::string detail);
  void set_aside(const Rule& rule, Instant at, std::string detail);  // a case that the promise exempts
};

void merge(GroupSums& into, const GroupSums& from);
void merge(Findings& into, const Findings& from);

}  // namespace sidelink::lab::check
