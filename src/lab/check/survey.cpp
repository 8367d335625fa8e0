#include "lab/check/survey.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "base/number.h"
#include "lab/check/figures.h"
#include "lab/check/limit_rule.h"
#include "lab/check/stages.h"
#include "lab/record/archive.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

// A car's first move only gives the site at which it starts.
void count_handoffs(const Convoy& convoy, Findings& findings) {
  for (const Moved& moved : convoy.all<Moved>())
    if (moved.at > Instant{}) ++findings.timeline.handoffs[second_of(moved.at)];
}

// A blackout's remark names the position that it hits. Older runs say only that one of that time hit one.
uint32_t receiver_hit_by(const SiteFault& fault, const RunRecords& records) {
  const auto names_a_position = [](const Remark& each) {
    return each.amends && parse_number<uint32_t>(each.what);
  };
  if (fault.trouble != SiteTrouble::kBlackout || std::ranges::any_of(records.all<Remark>(), names_a_position))
    return 0;
  for (const BlackoutOfOne& one : records.all<BlackoutOfOne>())
    if (one.at == fault.at && one.site == fault.site && one.until == fault.until) return one.position;
  return 0;
}

std::string details_of(const SiteFault& fault, size_t sites) {
  if (fault.trouble == SiteTrouble::kKilled) {
    if (fault.disk_lost_from == kNever) return "Its disk keeps all that was synced.";
    if (fault.disk_lost_from == Instant{}) return "Its disk is lost.";
    return fmt::format("Its disk goes back to how it was at {:.1f} s.", seconds_at(fault.disk_lost_from));
  }
  if (fault.trouble != SiteTrouble::kCut) return {};
  std::vector<std::string> others;
  if (fault.cut_from_cars) others.emplace_back("cars");
  if (fault.cut_from_sites.size() + 1 == sites)
    others.emplace_back("the other relays");
  else
    for (const SiteId site : fault.cut_from_sites) others.push_back(fmt::format("site {}", raw(site)));
  return fmt::format("Nothing passes {} {}.", fault.one_way ? "from it to" : "either way between it and",
                     fmt::join(others, " or "));
}

FaultSpan describe(const SiteFault& fault, const RunRecords& records, size_t sites) {
  FaultSpan span{fault.at,
                 fault.until,
                 fmt::format("site {}", raw(fault.site)),
                 name_of(fault.trouble),
                 receiver_hit_by(fault, records),
                 details_of(fault, sites)};
  span.drawn = fault.process == RelayProcess::kEither;
  const auto is_this = [&](const PowerCut& cut) { return cut.at == fault.at && cut.site == fault.site; };
  if (fault.trouble == SiteTrouble::kBlackout) {
    span.what = fmt::format("direct link loses {}%", fault.loss_percent);
  } else if (fault.trouble == SiteTrouble::kKilled && std::ranges::any_of(records.all<PowerCut>(), is_this)) {
    span.what = kPowerCut;
    span.how = "Its disk loses all that was not synced.";
  }
  return span;
}

void survey_convoy(const Convoy& convoy, const SiteFaults& faults, Findings& findings) {
  check_frames(convoy, findings);
  check_corners(convoy, findings);
  check_once(convoy, findings);
  check_late_sent(convoy, faults, findings);
  check_hopeless(convoy, findings);
  check_budget(convoy, findings);
  check_ledger(convoy, faults, findings);
  check_answers(convoy, findings);
  check_closed_days(convoy, findings);
  check_direct_video(convoy, faults, findings);
  check_repair_paths(convoy, faults, findings);
  check_limits(convoy, faults, findings);
  check_channel(convoy, findings);
  measure_channel(convoy, findings);
  measure_frames(convoy, findings);
  measure_stages(convoy, findings);
  measure_pictures(convoy, findings);
  measure_small_frames(convoy, findings);
  measure_spend(convoy, faults, findings);
  measure_ceiling(convoy, findings);
  count_handoffs(convoy, findings);
  for (const CarFault& fault : convoy.all<CarFault>())
    if (fault.trouble != CarTrouble::kStalled)
      findings.faults.push_back({fault.at, fault.until, convoy.name_of(fault.car), name_of(fault.trouble)});
}

Findings survey_machines(const RunRecords& records, const SiteFaults& faults) {
  Findings findings;
  for (const RelayFigures& figures : records.all<RelayFigures>()) {
    RelaySums& relay = findings.relays[figures.site];
    relay.datagrams += figures.datagrams;
    relay.cpu_us += figures.cpu.count();
    relay.backhaul_bytes += figures.backhaul_bytes;
    relay.hold_ms_p99.raise(to_ms(figures.hold_p99));
    relay.rss_mb.raise(static_cast<double>(figures.rss_bytes_max) / 1e6);
  }
  for (const HarnessLag& lag : records.all<HarnessLag>()) findings.harness_lag_ms_p99.raise(to_ms(lag.p99));
  std::vector<Remark> remarks = records.all<Remark>();
  // Two blackouts that differ only in whom they hit are one to the rules, and two to the reader.
  for (const SiteFault& fault : records.all<SiteFault>()) {
    if (fault.trouble == SiteTrouble::kStalled) continue;
    FaultSpan& span = findings.faults.emplace_back(describe(fault, records, faults.site_count()));
    const auto its = std::ranges::find_if(remarks, [&](const Remark& each) {
      return std::tie(each.at, each.until, each.where, each.amends, each.loss_percent) ==
             std::tie(span.at, span.until, span.where, fault.trouble, fault.loss_percent);
    });
    if (its == remarks.end()) continue;
    span.how = its->how;
    span.receiver = parse_number<uint32_t>(its->what).value_or(span.receiver);
    remarks.erase(its);
  }
  for (const Remark& remark : remarks)
    if (!remark.amends)
      findings.remarks.push_back({remark.at, remark.until, remark.where, remark.what, 0, remark.how});
  return findings;
}

}  // namespace

Result<Findings> survey(const std::filesystem::path& folder, const RunInfo& run, unsigned threads,
                        const Onlooker& onlooker) {
  const auto archive = Archive::open(folder);
  if (!archive) return fail(archive.error());
  const auto run_records = archive->read_run();
  if (!run_records) return fail(run_records.error());
  const SiteFaults faults(run, run_records->all<SiteFault>());
  const std::vector<uint32_t> convoys = archive->convoys();
  if (!convoys.empty() && convoys.back() >= run.convoys.size())
    return fail("{}: there are records of convoy {}, which run.json does not list", folder.string(),
                convoys.back());

  Result<Findings> total = survey_machines(*run_records, faults);
  total->convoys = convoys;
  std::mutex total_mutex;
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    Findings findings;
    std::optional<Error> error;
    for (size_t i = next++; i < convoys.size() && !error; i = next++) {
      if (auto records = archive->read_convoy(convoys[i])) {
        const Convoy convoy(run, convoys[i], std::move(*records));
        survey_convoy(convoy, faults, findings);
        if (onlooker) onlooker(convoy);
      } else {
        error = records.error();
      }
    }
    const std::lock_guard lock(total_mutex);
    if (error) total = fail(*error);
    if (total) merge(*total, findings);
  };
  {
    const size_t count =
        std::min<size_t>(threads != 0 ? threads : std::thread::hardware_concurrency(), convoys.size());
    std::vector<std::jthread> helpers;
    for (size_t i = 1; i < count; ++i) helpers.emplace_back(work);
    work();
  }
  return total;
}

void conclude(const RunInfo& run, Findings& findings) {
  sort_distinct(findings.faults);
  conclude_late_sent(run, findings);
  conclude_ledger(run, findings);
  conclude_rescues(run, findings);
  conclude_limits(run, findings);
}

}  // namespace sidelink::lab::check
