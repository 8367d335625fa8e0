// The last so many values that were added.
#pragma once

#include <cstddef>
#include <deque>

namespace sidelink {

// `Set` finds them. If a value may be added while it is still there, that must be a multiset.
template <typename Set>
class RecentSet {
 public:
  using Value = Set::value_type;

  explicit RecentSet(size_t most) : most_(most) {}

  bool contains(const Value& value) const { return set_.contains(value); }
  const std::deque<Value>& oldest_first() const { return order_; }

  void add(const Value& value) {
    if (order_.size() == most_) {
      if (const auto oldest = set_.find(order_.front()); oldest != set_.end()) set_.erase(oldest);
      order_.pop_front();
    }
    set_.insert(value);
    order_.push_back(value);
  }

 private:
  size_t most_;
  Set set_;
  std::deque<Value> order_;
};

}  // namespace sidelink
