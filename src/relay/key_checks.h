// The public-key work for one car, which a worker leaves to another thread. That only fills the relay's table
// of known cars, so letting the car in afterwards takes a few hashes.
#pragma once

#include "relay/known_cars.h"

namespace sidelink::relay {

class KeyCheck {
 public:
  // A worker checks this many cars itself, and has no more than kAheadMax of each kind with the other thread.
  static constexpr size_t kOwnMax = 8;
  static constexpr size_t kAheadMax = 32;

  // It does nothing if it has begun already. The work is skipped if this is gone before its turn.
  void begin(Context& context, CarId car, const std::optional<wire::Credential>& credential) {
    if (begun()) return;
    verdict_ = std::make_shared<std::atomic<Verdict>>(Verdict::kNone);
    context.output.key_checks.emplace_back(
        [awaited = std::weak_ptr(verdict_), config = context.config, wall = context.wall, car, credential] {
          if (const auto verdict = awaited.lock())
            *verdict = KnownCars(config, wall).work_ahead(car, credential) ? Verdict::kGood : Verdict::kBad;
        });
  }

  bool begun() const { return verdict_ != nullptr; }
  bool done() const { return begun() && *verdict_ != Verdict::kNone; }
  bool failed() const { return begun() && *verdict_ == Verdict::kBad; }

 private:
  enum class Verdict : uint8_t { kNone, kGood, kBad };

  std::shared_ptr<std::atomic<Verdict>> verdict_;
};

}  // namespace sidelink::relay
