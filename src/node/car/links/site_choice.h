// Which site serves a car: the one that its software names, or else the one nearest to where it is.
#pragma once

#include <optional>

#include "wire/city.h"

namespace sidelink::node {

class SiteChoice {
 public:
  // Until it is told anything, a car uses `initial`, or a site drawn from its number so that cars spread out.
  SiteChoice(CarId car, std::optional<SiteId> initial) : car_(car), initial_(initial) {}

  void name(std::optional<SiteId> site) { named_ = site; }
  void move_to(const wire::Position& position, const wire::City& city);

  SiteId site(const wire::City& city) const;

 private:
  CarId car_;
  std::optional<SiteId> initial_;
  std::optional<SiteId> named_;
  std::optional<wire::Position> entered_at_;  // where the car was when its nearest site last changed
};

}  // namespace sidelink::node
