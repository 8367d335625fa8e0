// Says when this machine's wall clock is wrong, or is the reason for which a credential counts as expired.
// Bytes are dated by several clocks, but credentials by this one alone.
#pragma once

#include <optional>
#include <string>

#include "node/service/metrics.h"
#include "wire/credential.h"

namespace sidelink::node {

class ClockMonitor {
 public:
  // `error` is how far the clock is ahead of the time that others agree on, if that is known. It logs each
  // change.
  void look(WallTime wall, std::optional<std::chrono::seconds> error, const wire::Credential& own,
            const wire::Trust& trust, Instant now);

  // Nobody can scrape a car, so its relay names it. `sessions` counts those begun with a wrong clock.
  void look_at_cars(uint64_t sessions, CarId last, Instant now);

  const std::string& trouble() const { return trouble_; }  // empty if there is none
  void add_metrics(Metrics& out) const;

 private:
  enum class Finding : uint8_t { kNone, kPastExpiry, kUnset, kWrong };

  Finding finding_ = Finding::kNone;
  std::string trouble_;
  std::chrono::seconds error_{};
  uint64_t refusals_ = 0;
  Instant refusal_logged_ = kLongAgo;
  uint64_t sessions_ = 0;
  Instant car_logged_ = kLongAgo;
};

std::string text_of(WallTime time);

}  // namespace sidelink::node
