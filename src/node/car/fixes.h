// Checks the fixes that the car's software gives, and keeps the newest.
#pragma once

#include <optional>

#include "base/pose.h"
#include "base/result.h"

namespace sidelink::node {

struct Fix {
  double latitude = 0;
  double longitude = 0;
  double heading = 0;
  std::optional<double> speed;  // none: worked out from earlier fixes
  Duration age{};
};

class Fixes {
 public:
  Result<Pose> take(const Fix& fix, Instant now);
  const std::optional<Pose>& newest() const { return newest_; }

 private:
  std::optional<Pose> newest_;
  std::optional<Pose> earlier_;  // far enough back that noise does not swamp the way since
};

}  // namespace sidelink::node
