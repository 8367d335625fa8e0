#include "lab/sim/search.h"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <map>
#include <thread>

#include "base/file.h"
#include "lab/check/check.h"
#include "lab/record/block_file.h"
#include "lab/scenario/file.h"
#include "lab/sim/healed.h"
#include "lab/sim/huge_pages.h"
#include "lab/sim/random_scenario.h"
#include "lab/sim/simulate.h"
#include "lab/sim/unavoidable.h"

namespace sidelink::lab::sim {
namespace {

namespace fs = std::filesystem;

constexpr rlim_t kCpuSecondsMax = 120;
constexpr uint64_t kRecordsKept = 50;  // later failures keep only their scenario and cause
constexpr const char* kScenarioFile = "scenario.toml";
constexpr const char* kCauseFile = "cause.txt";
constexpr const char* kCasesFile =
    "cases.txt";  // lines of a list's name in the summary, a clause, and a count

enum ExitCode : uint8_t { kPassed = 0, kFailed = 20, kCouldNotRun = 21, kFailedUnavoidably = 22 };

struct Trial {
  std::string cause;  // every one, or nothing if it passed
  bool unavoidable = false;
};

// The scenario goes through its file, so that the file repeats the run.
Result<Trial> try_seed(uint64_t seed, const fs::path& folder, const SearchOptions& options) {
  std::ofstream(folder / kScenarioFile)
      << to_toml(with_drawn_limits(random_scenario(seed), options.limits ? 1 : kLimitedShare));
  const Result<Scenario> scenario = load_scenario(folder / kScenarioFile, options.overrides);
  if (!scenario) return fail(scenario.error());
  const Result<Outcome> outcome = simulate(*scenario, {.folder = folder, .threads = 1});
  if (!outcome) return fail(outcome.error());
  std::string stalls;
  const Result<check::Judgement> judgement = check::judge(folder, 1, [&](const check::Convoy& convoy) {
    for (const std::string& stall : find_stalls(*scenario, convoy)) stalls += stall + "\n";
  });
  if (!judgement) return fail(judgement.error());
  std::ofstream cases(folder / kCasesFile);
  for (const char* list : {"violation_details", "set_aside"})
    for (const auto& each : judgement->summary[list])
      cases << list << ' ' << each["promise"].get<std::string>() << '.' << each["clause"].get<std::string>()
            << ' ' << each["count"] << '\n';
  cases.close();
  if (!options.overrides.policy.repair) stalls.clear();
  if (outcome->unsettled) stalls += "healed: " + outcome->unsettled->message + "\n";
  if (judgement->passed) return Trial{stalls};
  std::string cause = judgement->verdict + stalls;
  uint64_t unexplained = 0;
  for (const auto& each : judgement->summary["violation_details"])
    unexplained += each["count"].get<uint64_t>();
  for (const check::LateJoin& join : judgement->late_joins) {
    const std::optional<std::string> reason = why_unavoidable(*scenario, join);
    if (!reason) continue;
    --unexplained;
    if (cause.find(*reason) == std::string::npos) cause += "Unavoidable: " + *reason + ".\n";
  }
  return Trial{cause, unexplained == 0 && stalls.empty()};
}

[[noreturn]] void run_child(uint64_t seed, const fs::path& folder, const SearchOptions& options) {
  const rlimit limit{kCpuSecondsMax, kCpuSecondsMax + 1};
  setrlimit(RLIMIT_CPU, &limit);
  take_heap_at_once();
  // A failed assertion or a sanitizer writes its message there too.
  if (std::freopen((folder / kCauseFile).c_str(), "w", stderr) == nullptr) _exit(kCouldNotRun);
  std::setvbuf(stderr, nullptr, _IONBF, 0);
  const Result<Trial> trial = try_seed(seed, folder, options);
  fmt::print(stderr, "{}", trial ? trial->cause : trial.error().message);
  if (!trial) _exit(kCouldNotRun);
  _exit(trial->cause.empty() ? kPassed : trial->unavoidable ? kFailedUnavoidably : kFailed);
}

class Search {
 public:
  explicit Search(const SearchOptions& options) : options_(options) {}

  Result<SearchTotals> run() {
    const size_t processes =
        options_.processes != 0 ? options_.processes : std::max(1U, std::thread::hardware_concurrency());
    for (uint64_t started = 0; started < options_.count && !should_stop(); ++started) {
      start(options_.seed_first + started);
      if (running_.size() >= processes) reap();
    }
    while (!running_.empty()) reap();
    if (error_) return fail(*error_);
    return totals_;
  }

 private:
  bool should_stop() const { return error_ || (options_.stop_at_first && totals_.failed > 0); }
  fs::path folder_of(uint64_t seed) const { return options_.folder / fmt::format("seed-{}", seed); }

  void start(uint64_t seed) {
    std::error_code error;
    fs::create_directories(folder_of(seed), error);
    std::fflush(nullptr);
    const pid_t child = error ? -1 : fork();
    if (child == 0) run_child(seed, folder_of(seed), options_);
    if (child > 0) {
      running_[child] = seed;
    } else {
      error_ = Error{
          fmt::format("{}: {}", folder_of(seed).string(), error ? error.message() : std::strerror(errno))};
    }
  }

  void count_cases(const fs::path& folder) {
    std::ifstream file(folder / kCasesFile);
    std::string list;
    std::string clause;
    for (uint64_t cases = 0; file >> list >> clause >> cases;) {
      CaseCount& count = (list == "set_aside" ? totals_.set_aside : totals_.broken)[clause];
      count.cases += cases;
      ++count.seeds;
    }
  }

  void reap() {
    int status = 0;
    const auto child = running_.extract(wait(&status));
    if (child.empty()) return;
    const fs::path folder = folder_of(child.mapped());
    std::error_code ignored;
    std::string cause = read_file(folder / kCauseFile).value_or("cannot write in " + folder.string());
    if (WIFSIGNALED(status)) cause += fmt::format("stopped by a signal: {}\n", strsignal(WTERMSIG(status)));
    const int code = WIFEXITED(status) ? WEXITSTATUS(status) : kFailed;
    count_cases(folder);
    if (code == kPassed) {
      fs::remove_all(folder, ignored);
    } else if (code == kCouldNotRun) {
      error_ = Error{fmt::format("seed {}: {}", child.mapped(), cause)};
    } else {
      if (++totals_.failed > kRecordsKept) fs::remove_all(folder / record::kRecordsFolder, ignored);
      if (code == kFailedUnavoidably) totals_.unavoidable.insert(child.mapped());
      if (options_.found) options_.found({child.mapped(), folder / kScenarioFile, cause});
    }
    ++totals_.finished;
    if (options_.progress) options_.progress(totals_.finished);
  }

  const SearchOptions& options_;
  std::map<pid_t, uint64_t> running_;
  SearchTotals totals_;
  std::optional<Error> error_;
};

}  // namespace

Result<SearchTotals> search(const SearchOptions& options) { return Search(options).run(); }

}  // namespace sidelink::lab::sim
