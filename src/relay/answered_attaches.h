// The attaches that a relay has answered, so that a copy gets no second answer.
//
// The answers to a dated attach share a key in the ledger, and merge. Those to an undated one go under the
// day on which they are sent, so these names must outlast a restart.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <utility>

#include "relay/config.h"

namespace sidelink::relay {

class AnsweredAttaches {
 public:
  explicit AnsweredAttaches(const std::vector<uint64_t>& undated) {
    for (const uint64_t name : undated) add_to(undated_, name);
  }

  bool contains(uint64_t name) const { return names_.contains(name); }

  void add(uint64_t name, bool dated) {
    add_to(dated ? dated_ : undated_, name);
    if (!dated) untaken_ = std::min(untaken_ + 1, undated_.size());
  }

  std::vector<uint64_t> take_undated() {
    return {undated_.end() - static_cast<ptrdiff_t>(std::exchange(untaken_, 0)), undated_.end()};
  }

 private:
  void add_to(std::deque<uint64_t>& order, uint64_t name) {
    if (order.size() == kAnsweredMax) {
      names_.erase(order.front());
      order.pop_front();
    }
    names_.insert(name);
    order.push_back(name);
  }

  absl::flat_hash_set<uint64_t> names_;
  std::deque<uint64_t> dated_;  // each with the oldest first
  std::deque<uint64_t> undated_;
  size_t untaken_ = 0;
};

}  // namespace sidelink::relay
