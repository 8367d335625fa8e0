// Fetches in bulk what a pull has found to be missing. It only saves time: the pull then goes on, and copies
// as rows whatever is still missing.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

struct Errand {
  uint64_t id = 0;
  Shard shard = 0;
  SiteId source{};
  Day first{};  // the closed days
  Day last{};
};

// It blocks, on any thread, and takes the newest days first. `note` is told each file's size once it is
// saved.
Result<> run_errand(const Errand& errand, Store& store, const AskSite& ask,
                    const std::function<void(size_t bytes)>& note = {});

}  // namespace sidelink::ledger
