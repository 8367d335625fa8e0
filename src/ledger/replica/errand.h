// Fetches in bulk what a pull has found to be missing. It only saves time: the pull then goes on, and copies
// as rows whatever is still missing.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

struct Errand {
  uint64_t id = 0;
  Shard shard = 0;
  SiteId source{};
  Day first{};
  Day last{};
  bool entries = false;  // it is for the first day's entries, and not for files
};

// It blocks, on any thread, and takes the newest days first. `note` is told of bytes once they are saved.
Result<> run_errand(
    const Errand& errand, Store& store, const AskSite& ask,
    const std::function<void(size_t bytes)>& note = [](size_t) {});

}  // namespace sidelink::ledger
