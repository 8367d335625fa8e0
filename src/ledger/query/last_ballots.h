// One car's bill is a few steps, of which one often begins by reading the ballots that the step before has
// just read. It then takes those answers, and saves a round trip.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

// Any thread may ask.
class LastBallots {
 public:
  explicit LastBallots(AskSite ask) : ask_(std::move(ask)) {}

  // For a new step. Until it asks anything else, each home's last answer about the ballots serves once more.
  AskSite next_step();

 private:
  struct Given {
    std::tuple<uint64_t, Shard, EpochNumber, Question::Want> about;
    Answer answer;
  };

  const AskSite ask_;
  std::mutex mutex_;
  std::map<SiteId, Given> last_;  // since any other question
  std::map<SiteId, Given> carried_;
};

}  // namespace sidelink::ledger
