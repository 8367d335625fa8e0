// The attaches that a relay has answered, so that a copy gets no second answer.
//
// The answers to a dated attach share a key in the ledger, and merge. Those to an undated one go under the
// day on which they are sent, so these names must outlast a restart.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <utility>

#include "base/recent_set.h"
#include "relay/config.h"

namespace sidelink::relay {

class AnsweredAttaches {
 public:
  explicit AnsweredAttaches(const std::vector<uint64_t>& undated) {
    for (const uint64_t name : undated) undated_.add(name);
  }

  bool contains(uint64_t name) const { return dated_.contains(name) || undated_.contains(name); }

  void add(uint64_t name, bool dated) {
    (dated ? dated_ : undated_).add(name);
    if (!dated) untaken_ = std::min(untaken_ + 1, undated_.oldest_first().size());
  }

  std::vector<uint64_t> take_undated() {
    const auto end = undated_.oldest_first().end();
    return {end - static_cast<ptrdiff_t>(std::exchange(untaken_, 0)), end};
  }

 private:
  using Names = RecentSet<absl::flat_hash_set<uint64_t>>;

  Names dated_{kAnsweredMax};
  Names undated_{kAnsweredMax};
  size_t untaken_ = 0;
};

}  // namespace sidelink::relay
