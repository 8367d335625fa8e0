// A table of cars that several threads use. It is in many parts, so that they seldom meet, and so that none
// waits long while it grows.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/random.h"

namespace sidelink::relay {

template <typename Value>
class Guarded {
 public:
  Guarded() = default;
  explicit Guarded(Value value) : value_(std::move(value)) {}

  auto use(const auto& work) {
    const std::scoped_lock lock(mutex_);
    return work(value_);
  }

 private:
  std::mutex mutex_;
  Value value_;
};

template <typename Value>
class SharedMap {
 public:
  // Plain values are in the table itself, and move as it grows.
  using Part = std::conditional_t<std::is_trivially_copyable_v<Value>, absl::flat_hash_map<CarId, Value>,
                                  absl::node_hash_map<CarId, Value>>;

  std::optional<Value> find(CarId car) {
    return part_of(car).use([&](const Part& part) {
      const auto found = part.find(car);
      return found == part.end() ? std::nullopt : std::optional(found->second);
    });
  }

  // `work` is given the part in which that car belongs.
  void change(CarId car, const auto& work) {
    part_of(car).use([&](Part& part) {
      const size_t before = part.size();
      work(part);
      size_ += part.size() - before;
    });
  }

  std::vector<CarId> cars() {
    std::vector<CarId> all;
    for (Guarded<Part>& each : parts_) {
      each.use([&](const Part& part) {
        for (const auto& [car, value] : part) all.push_back(car);
      });
    }
    return all;
  }

  size_t size() const { return size_; }

 private:
  Guarded<Part>& part_of(CarId car) { return parts_[mix(raw(car)) % parts_.size()]; }

  std::array<Guarded<Part>, 64> parts_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace sidelink::relay
