#include "lab/check/survey.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "lab/check/figures.h"
#include "lab/record/archive.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

void survey_convoy(const Convoy& convoy, const SiteFaults& faults, Tally& tally) {
  check_frames(convoy, tally);
  check_once(convoy, tally);
  check_late_sent(convoy, faults, tally);
  check_hopeless(convoy, tally);
  check_budget(convoy, tally);
  check_ledger(convoy, faults, tally);
  check_answers(convoy, tally);
  check_direct_video(convoy, faults, tally);
  check_repair_paths(convoy, faults, tally);
  measure_frames(convoy, tally);
  measure_small_frames(convoy, tally);
  measure_spend(convoy, faults, tally);
  measure_ceiling(convoy, tally);
  for (const CarFault& fault : convoy.all<CarFault>())
    if (fault.trouble != CarTrouble::kStalled)
      tally.faults.push_back({fault.at, fault.until, convoy.name_of(fault.car), name_of(fault.trouble)});
}

Tally survey_machines(const RunRecords& records, const SiteFaults& faults) {
  Tally tally;
  for (const RelayFigures& figures : records.all<RelayFigures>()) {
    RelayTally& relay = tally.relays[figures.site];
    relay.datagrams += figures.datagrams;
    relay.cpu_us += figures.cpu.count();
    relay.backhaul_bytes += figures.backhaul_bytes;
    relay.hold_ms_p99.raise(to_ms(figures.hold_p99));
    relay.rss_mb.raise(static_cast<double>(figures.rss_bytes_max) / 1e6);
  }
  for (const HarnessLag& lag : records.all<HarnessLag>()) tally.harness_lag_ms_p99.raise(to_ms(lag.p99));
  for (const SiteFault& fault : faults.injected())
    tally.faults.push_back(
        {fault.at, fault.until, fmt::format("site {}", raw(fault.site)), name_of(fault.trouble)});
  return tally;
}

}  // namespace

Result<Tally> survey(const std::filesystem::path& folder, const RunInfo& run, unsigned threads) {
  const auto archive = Archive::open(folder);
  if (!archive) return fail(archive.error());
  const auto run_records = archive->read_run();
  if (!run_records) return fail(run_records.error());
  const SiteFaults faults(run, run_records->all<SiteFault>());
  const std::vector<uint32_t> convoys = archive->convoys();
  if (!convoys.empty() && convoys.back() >= run.convoys.size())
    return fail("{}: there are records of convoy {}, which run.json does not list", folder.string(),
                convoys.back());

  Result<Tally> total = survey_machines(*run_records, faults);
  total->convoys = convoys;
  std::mutex total_mutex;
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    Tally tally;
    std::optional<Error> error;
    for (size_t i = next++; i < convoys.size() && !error; i = next++) {
      if (auto records = archive->read_convoy(convoys[i])) {
        survey_convoy(Convoy(run, convoys[i], std::move(*records)), faults, tally);
      } else {
        error = records.error();
      }
    }
    const std::lock_guard lock(total_mutex);
    if (error) total = fail(*error);
    if (total) merge(*total, tally);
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

void conclude(const RunInfo& run, Tally& tally) {
  sort_distinct(tally.faults);
  conclude_late_sent(run, tally);
  conclude_ledger(run, tally);
  conclude_rescues(run, tally);
}

}  // namespace sidelink::lab::check
