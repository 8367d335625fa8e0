#include "lab/check/summary.h"

#include <algorithm>

#include "lab/check/figures.h"
#include "lab/check/stages.h"

namespace sidelink::lab::check {
namespace {

constexpr int kSummaryVersion = 1;

// The largest first.
Json ranked(const Counts& counts) {
  std::vector<std::pair<std::string, uint64_t>> rows(counts.begin(), counts.end());
  std::ranges::stable_sort(rows, std::greater{}, [](const auto& row) { return row.second; });
  Json out = Json::object();
  for (const auto& [name, count] : rows) out[name] = count;
  return out;
}

double worst_missed_share(std::vector<ReceiverCount> receivers) {
  std::ranges::sort(receivers, std::greater{}, [](const ReceiverCount& count) {
    return std::pair{share_of(count.missed, count.due), count.due};
  });
  ReceiverCount worst;
  for (const ReceiverCount& count : std::span(receivers).first((receivers.size() + 99) / 100)) {
    worst.due += count.due;
    worst.missed += count.missed;
  }
  return share_of(worst.missed, worst.due);
}

// The mean and the first percentile, in dB. Generated frames have neither.
std::pair<Json, Json> describe_pictures(const std::map<uint32_t, uint64_t>& scores) {
  uint64_t count = 0;
  uint64_t sum = 0;
  for (const auto& [score, frames] : scores) {
    count += frames;
    sum += frames * score;
  }
  uint64_t seen = 0;
  for (const auto& [score, frames] : scores) {
    seen += frames;
    if (100 * seen >= count) return {share_of(sum, 100 * count), score / 100.0};
  }
  return {};
}

// The mean time of each stage, in order.
Json describe(const StageSums& sums, std::span<const char* const> stages) {
  Json out = Json::object();
  if (sums.frames == 0) return out;
  for (const char* stage : stages) out[stage] = share_of(sums.us_by_stage.at(stage), 1000 * sums.frames);
  return out;
}

Json describe_spread(const StageSums& sums) {
  Json out = Json::object();
  if (sums.frames == 0) return out;
  for (const auto& [stage, spans] : sums.spans_by_stage)
    out[stage] = {{"p50", spans.quantile_ms(0.5)}, {"p99", spans.quantile_ms(0.99)}};
  return out;
}

Json describe(const FrameSums& frames) {
  const auto [psnr_mean, psnr_p1] = describe_pictures(frames.picture_scores);
  Counts causes = frames.causes_outside_bursts;
  for (const auto& [cause, count] : frames.causes_in_burst) causes[cause] += count;
  const uint64_t waited = causes.contains(kChannelFull) ? causes.at(kChannelFull) : 0;
  return {{"due", frames.due},
          {"shown", frames.shown},
          {"missed_share", share_of(frames.due - frames.shown, frames.due)},
          {"unsent_share", share_of(waited + frames.skipped, frames.due)},
          {"rescued", frames.rescued},
          {"resent", frames.resent},
          {"smooth_views_share", share_of(frames.smooth_us, frames.viewing_us)},
          {"frozen_share", share_of(frames.frozen_us, frames.viewing_us)},
          {"blank_share", share_of(frames.blank_us, frames.viewing_us)},
          {"small_share", share_of(frames.small, frames.shown)},
          {"reduced_share", share_of(frames.reduced, frames.shown)},
          {"view_share", share_of(frames.view_parts, frames.shown * record::Narrowed::kWhole)},
          {"psnr_db_mean", psnr_mean},
          {"psnr_db_p1", psnr_p1},
          {"shrunk_without_trouble", frames.shrunk_without_trouble},
          {"softened_s_max", frames.softened_s.value},
          {"softened_share_max", frames.softened_share.value},
          {"worst_missed_share", worst_missed_share(frames.receivers)},
          {"age_ms",
           {{"p50", frames.ages.quantile_ms(0.5)},
            {"p99", frames.ages.quantile_ms(0.99)},
            {"max", frames.ages.max_ms.value}}},
          {"stages_ms",
           {{"whole", describe(frames.stages_whole, kWholeStages)},
            {"repaired", describe(frames.stages_repaired, kRepairedStages)}}},
          {"stages_spread_ms",
           {{"whole", describe_spread(frames.stages_whole)},
            {"repaired", describe_spread(frames.stages_repaired)}}},
          {"viewings", frames.viewings},
          {"viewings_without_a_frame", frames.viewings_without_a_frame},
          {"first_ms_p50", frames.first.quantile_ms(0.5)},
          {"first_ms_p99", frames.first.quantile_ms(0.99)},
          {"urgent_first_ms_p90", frames.first_urgent.quantile_ms(0.9)},
          {"first_ms_p99_outside_bursts", frames.first_outside_bursts.quantile_ms(0.99)},
          {"due_in_burst", frames.due_in_burst},
          {"causes", ranked(causes)},
          {"causes_in_burst", ranked(frames.causes_in_burst)},
          {"causes_outside_bursts", ranked(frames.causes_outside_bursts)},
          {"missed_by_packets_lost", frames.missed_by_packets_lost},
          {"ceiling",
           {{"direct_only_missed_share",
             share_of(frames.due - frames.shown + frames.rescued + frames.resent, frames.due)},
            {"missed_share", share_of(frames.missed_with_foresight, frames.due)},
            {"missed_share_no_window", share_of(frames.missed_with_foresight_no_window, frames.due)}}}};
}

Json describe(const CellularSums& cellular, uint64_t rescued) {
  return {{"bytes", cellular.bytes},
          {"share", share_of(cellular.bytes, cellular.stream_bytes)},
          {"worst_window_share", cellular.worst_window_share.value},
          {"late_share", share_of(cellular.late_bytes, cellular.repair_bytes)},
          {"spurious_share", share_of(cellular.spurious_bytes, cellular.repair_bytes)},
          {"control_share", share_of(cellular.bytes - cellular.repair_bytes, cellular.stream_bytes)},
          {"bytes_per_rescued_frame", rescued == 0 ? Json() : Json(share_of(cellular.bytes, rescued))},
          {"repair_share", share_of(cellular.repair_bytes, cellular.stream_bytes)},
          {"late_share_of_stream", share_of(cellular.late_bytes, cellular.stream_bytes)},
          {"stream_bytes", cellular.stream_bytes},
          {"streams", cellular.streams},
          {"streams_below_floor", cellular.streams_below_floor},
          {"datagrams", cellular.datagrams},
          {"bytes_by_use", ranked(cellular.bytes_by_use)},
          {"late_bytes_by_cause", ranked(cellular.late_bytes_by_cause)},
          {"spurious_bytes_by_cause", ranked(cellular.spurious_bytes_by_cause)}};
}

Json describe_video(const CellularSums& cellular) {
  return {{"mbps_mean", share_of(8 * cellular.stream_bytes, cellular.stream_us)}};
}

Json describe(const DirectSums& direct) {
  const uint64_t beacons = direct.beacons_due;
  return {{"loss", share_of(direct.lost, direct.carried)},
          {"video_loss", share_of(direct.packets_lost, direct.packets_carried)},
          {"extra_airtime_share", share_of(direct.other_bytes, direct.video_bytes)},
          {"beacon_loss", beacons == 0 ? Json() : Json(share_of(beacons - direct.beacons_heard, beacons))}};
}

// Null unless streams shared a channel.
Json describe_channel(const GroupSums& group) {
  const ChannelSums& channel = group.channel;
  if (channel.neighbours_over_own.value == 0 && channel.served_while_waiting.empty()) return {};
  const FrameSums& frames = group.frames;
  const auto full = frames.causes_outside_bursts.find(kChannelFull);
  const uint64_t waited = full == frames.causes_outside_bursts.end() ? 0 : full->second;
  const uint64_t sent = frames.due - waited - frames.skipped;
  uint64_t slots = 0;
  uint64_t served = 0;
  for (const auto& [streams, count] : channel.served_while_waiting) {
    slots += count;
    served += streams * count;
  }
  return {{"waiting_share", share_of(waited, frames.due)},
          {"served_missed_share", share_of(sent - frames.shown, sent)},
          {"served_min", slots == 0 ? Json() : Json(channel.served_while_waiting.begin()->first)},
          {"served_mean", slots == 0 ? Json() : Json(share_of(served, slots))},
          {"fairness_min",
           channel.neighbours_over_own.value == 0 ? Json() : Json(1 / channel.neighbours_over_own.value)},
          {"yields", channel.yields}};
}

Json describe(const CornerSums& corners) {
  if (corners.drives == 0) return {};
  return {{"drives", corners.drives},
          {"due", corners.due},
          {"picked_in_time", corners.picked_in_time},
          {"shown_in_time", corners.shown_in_time},
          {"wrong", corners.wrong},
          {"first_ms_p95", corners.joins.quantile_ms(0.95)},
          {"changes", corners.changes.total()},
          {"change_gap_ms_p50", corners.changes.quantile_ms(0.5)},
          {"change_gap_ms_p95", corners.changes.quantile_ms(0.95)}};
}

Json describe(const GroupSums& group) {
  return {{"frames", describe(group.frames)},
          {"video", describe_video(group.cellular)},
          {"cellular", describe(group.cellular, group.frames.rescued)},
          {"direct", describe(group.direct)},
          {"corners", describe(group.corners)},
          {"channel", describe_channel(group)}};
}

Json describe(const record::RunInfo& run) {
  size_t cars = 0;
  for (const record::ConvoyInfo& convoy : run.convoys) cars += convoy.cars.size();
  return {{"mode", run.mode},
          {"scenario", run.scenario},
          {"seed", run.seed},
          {"duration_s", to_seconds(run.duration)},
          {"cars", cars},
          {"convoys", run.convoys.size()},
          {"sites", run.neighbours.size()},
          {"budget_share", run.budget_share},
          {"repair", run.repair},
          {"direct_resend", run.direct_resend},
          {"adaptive", std::ranges::any_of(run.groups, &record::GroupInfo::adaptive)}};
}

Json describe(const LedgerSums& ledger) {
  return {{"gap_share", ledger_gap_share(ledger)},     {"short_bytes", ledger.short_bytes},
          {"over_bytes", ledger.over_bytes},           {"set_aside_bytes", ledger.set_aside_bytes},
          {"answers_checked", ledger.answers},         {"acknowledgements_checked", ledger.acknowledgements},
          {"cars_unanswered", ledger.cars_unanswered}, {"frames_due", ledger.frames_due},
          {"frames_shown", ledger.frames_shown},       {"frames_rescued", ledger.frames_rescued},
          {"stream_bytes", ledger.stream_bytes},       {"bill_closed", ledger.cars_unanswered == 0}};
}

Json describe(const FailoverSums& failover) {
  Json rescues = Json::object();
  for (const auto& [fault, count] : failover.rescues)
    rescues[fault] = {{"repairable", count.repairable}, {"rescued", count.rescued}};
  return {{"recoveries", failover.times.total()},       {"ms_p50", failover.times.quantile_ms(0.5)},
          {"ms_p99", failover.times.quantile_ms(0.99)}, {"whole_wait_ms_max", failover.whole_wait_ms.value},
          {"with_fault", failover.moves_with_fault},    {"without_fault", failover.moves_without_fault},
          {"first_attaches", failover.first_attaches},  {"rescues", rescues}};
}

Json describe_busiest(const std::map<SiteId, RelaySums>& relays) {
  std::pair<SiteId, RelaySums> busiest;
  uint64_t cpu_us = 0;
  uint64_t backhaul_bytes = 0;
  for (const auto& [site, relay] : relays) {
    if (relay.datagrams > busiest.second.datagrams) busiest = {site, relay};
    cpu_us += relay.cpu_us;
    backhaul_bytes += relay.backhaul_bytes;
  }
  const auto& [site, relay] = busiest;
  return {{"site", raw(site)},
          {"cpu_s", share_of(relay.cpu_us, 1'000'000)},
          {"datagrams", relay.datagrams},
          {"hold_ms_p99", relay.hold_ms_p99.value},
          {"rss_mb_max", relay.rss_mb.value},
          {"all_cpu_s", share_of(cpu_us, 1'000'000)},
          {"all_backhaul_bytes", backhaul_bytes}};
}

Json list_cases(const std::map<std::string, std::map<std::string, Breaches>>& cases) {
  Json list = Json::array();
  for (const char* promise : kPromises) {
    if (!cases.contains(promise)) continue;
    for (const auto& [clause, breaches] : cases.at(promise)) {
      Json examples = Json::array();
      for (const auto& [at, text] : breaches.examples)
        examples.push_back({{"at_s", seconds_at(at)}, {"what", text}});
      list.push_back(
          {{"promise", promise}, {"clause", clause}, {"count", breaches.count}, {"examples", examples}});
    }
  }
  return list;
}

Json count_violations(const Findings& findings) {
  Counts counts;
  for (const auto& [promise, clauses] : findings.violations)
    for (const auto& [clause, breaches] : clauses) counts[promise] += breaches.count;
  Json in_order;
  for (const char* promise : kPromises) in_order[promise] = counts[promise];
  return in_order;
}

template <typename T, typename Read>
Json series(const std::map<uint32_t, T>& values, uint32_t seconds, Read read) {
  Json out = Json::array();
  for (uint32_t second = 0; second < seconds; ++second) {
    const auto found = values.find(second);
    out.push_back(std::invoke(read, found == values.end() ? T{} : found->second));
  }
  return out;
}

}  // namespace

Json summarise(const record::RunInfo& run, const Findings& findings) {
  GroupSums all;
  Json groups = Json::array();
  for (uint32_t number = 0; number < run.groups.size(); ++number) {
    const GroupSums group = findings.groups.contains(number) ? findings.groups.at(number) : GroupSums{};
    merge(all, group);
    groups.push_back(describe(group));
    groups.back()["description"] = run.groups[number].description;
  }
  return {{"version", kSummaryVersion},
          {"run", describe(run)},
          {"passed", findings.violations.empty()},
          {"violations", count_violations(findings)},
          {"violation_details", list_cases(findings.violations)},
          {"set_aside", list_cases(findings.exemptions)},
          {"late_sent_excused", findings.late_sent_by_freeze},
          {"frames", describe(all.frames)},
          {"video", describe_video(all.cellular)},
          {"cellular", describe(all.cellular, all.frames.rescued)},
          {"direct", describe(all.direct)},
          {"corners", describe(all.corners)},
          {"ledger", describe(findings.ledger)},
          {"failover_ms_max", findings.failover.times.max_ms.value},
          {"failovers", describe(findings.failover)},
          {"relay", describe_busiest(findings.relays)},
          {"harness_lag_ms_p99", findings.harness_lag_ms_p99.value},
          {"groups", groups}};
}

Json chart(const Findings& findings) {
  const SumsBySecond& timeline = findings.timeline;
  const uint32_t seconds = timeline.stream_bytes.empty() ? 0 : timeline.stream_bytes.rbegin()->first + 1;
  std::vector<uint64_t> ages(kFrameDeadline / 1ms + 1);  // by millisecond; the last holds all that were stale
  for (const auto& [number, group] : findings.groups)
    for (const auto& [age, count] : group.frames.ages.counts)
      ages[std::min<size_t>((age - 1us) / 1ms, ages.size() - 1)] += count;
  Json faults = Json::array();
  std::vector<FaultSpan> drawn = findings.remarks;
  std::ranges::copy_if(findings.faults, std::back_inserter(drawn), &FaultSpan::drawn);
  sort_distinct(drawn);
  for (const FaultSpan& fault : drawn)
    faults.push_back({{"at_s", seconds_at(fault.at)},
                      {"until_s", fault.until == kNever ? Json() : Json(seconds_at(fault.until))},
                      {"where", fault.where},
                      {"what", fault.what},
                      {"how", fault.how},
                      {"receiver", fault.receiver == 0 ? Json() : Json(fault.receiver)}});
  return {{"due", series(timeline.due, seconds, std::identity{})},
          {"missed", series(timeline.missed, seconds, std::identity{})},
          {"rescued", series(timeline.rescued, seconds, std::identity{})},
          {"stream_bytes", series(timeline.stream_bytes, seconds, std::identity{})},
          {"cellular_bytes", series(timeline.cellular_bytes, seconds, std::identity{})},
          {"worst_window_share", series(timeline.worst_window_share, seconds, &Peak::value)},
          {"handoffs", series(timeline.handoffs, seconds, std::identity{})},
          {"ages", ages},
          {"faults", faults}};
}

}  // namespace sidelink::lab::check
