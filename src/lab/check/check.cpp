#include "lab/check/check.h"

#include <algorithm>

#include "lab/check/summary.h"
#include "lab/check/survey.h"
#include "lab/record/archive.h"
#include "lab/record/codec.h"

namespace sidelink::lab::check {
namespace {

namespace fs = std::filesystem;
using namespace record;

constexpr const char* kPartExtension = ".tally";

// What one machine hands on. Its scenario and seed keep parts of different runs from being joined.
struct MachineFindings {
  std::string scenario;
  uint64_t seed = 0;
  Findings findings;
  SIDELINK_FIELDS(scenario, seed, findings)
};

Result<Findings> read_part(const fs::path& file, const RunInfo& run) {
  const auto places = list_blocks(file);
  if (!places) return fail(places.error());
  if (places->size() != 1) return fail("{}: it is cut short", file.string());
  BlockReader reader;
  const auto payload = reader.read(file, places->front());
  if (!payload) return fail(payload.error());
  Decoder in(*payload);
  MachineFindings part;
  in.get(part);
  if (!in.ok() || !in.empty()) return fail("{}: another version of this program wrote it", file.string());
  if (part.scenario != run.scenario || part.seed != run.seed)
    return fail("{}: it is of another run: {}, seed {}", file.string(), part.scenario, part.seed);
  return std::move(part.findings);
}

// A convoy that is missing would break no promise, so it must not go unnoticed.
Result<> check_coverage(const fs::path& folder, const RunInfo& run, const Findings& findings) {
  std::vector<size_t> times(run.convoys.size());
  for (const uint32_t convoy : findings.convoys) {
    if (convoy >= times.size()) return fail("{}: convoy {} is not in run.json", folder.string(), convoy);
    if (++times[convoy] > 1)
      return fail("{}: convoy {} is there twice; keep a machine's records or its .tally file, not both",
                  folder.string(), convoy);
  }
  if (const auto missing = std::ranges::find(times, 0); missing != times.end())
    return fail("{}: there are no records of convoy {}", folder.string(), missing - times.begin());
  return {};
}

}  // namespace

Result<Judgement> judge(const fs::path& folder, unsigned threads, const Onlooker& onlooker) {
  const auto run = read_run_info(folder);
  if (!run) return fail(run.error());
  auto findings = survey(folder, *run, threads, onlooker);
  if (!findings) return fail(findings.error());
  const auto parts = find_files(folder, kPartExtension);
  if (!parts) return fail(parts.error());
  for (const fs::path& file : *parts) {
    const auto part = read_part(file, *run);
    if (!part) return fail(part.error());
    merge(*findings, *part);
  }
  if (const auto covered = check_coverage(folder, *run, *findings); !covered) return fail(covered.error());
  conclude(*run, *findings);
  const Json summary = summarise(*run, *findings);
  Json charts = chart(*findings);
  charts.update(put_in_words(summary));
  return Judgement{findings->violations.empty(), write_verdict(summary), summary, charts,
                   findings->late_joins};
}

Result<> judge_part(const fs::path& folder, const fs::path& file, unsigned threads) {
  if (file.extension() != kPartExtension)
    return fail("{}: its name must end in {}", file.string(), kPartExtension);
  const auto run = read_run_info(folder);
  if (!run) return fail(run.error());
  auto findings = survey(folder, *run, threads);
  if (!findings) return fail(findings.error());
  Encoder out;
  out.put(MachineFindings{run->scenario, run->seed, std::move(*findings)});
  std::error_code absent;
  fs::remove(file, absent);
  const auto writer = BlockWriter::create(file);
  if (!writer) return fail(writer.error());
  (*writer)->append(kWholeRun, out.bytes());
  return (*writer)->close();
}

}  // namespace sidelink::lab::check
