// The checker's entry point. It judges a run's records against the promises.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "base/result.h"
#include "lab/check/late_join.h"

namespace sidelink::lab::check {

class Convoy;

// Is shown each convoy's records while they are in memory, by the thread that judges them.
using Onlooker = std::function<void(const Convoy&)>;

struct Judgement {
  bool passed = false;
  std::string verdict;  // a few lines for the terminal
  nlohmann::ordered_json summary;
  nlohmann::ordered_json charts;  // the series that the report draws
  std::vector<LateJoin> late_joins;
};

// Reads every record file under the folder, at any depth, so the folders of several machines can be copied
// into one. It writes nothing. `threads` = 0 uses every core. An error means missing or damaged records.
Result<Judgement> judge(const std::filesystem::path& folder, unsigned threads = 0,
                        const Onlooker& onlooker = {});

// For runs on several machines. Judges the convoys whose records are in the folder, and writes what the last
// step needs of them, some tens of kilobytes, to a file whose name ends in ".tally". judge() takes such files
// in place of the records. The folder must hold every site's faults, and the ledger's answers for its cars.
Result<> judge_part(const std::filesystem::path& folder, const std::filesystem::path& file,
                    unsigned threads = 0);

}  // namespace sidelink::lab::check
