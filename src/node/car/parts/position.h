// Where a running car is: its fixes, its site and its cell.
#pragma once

#include "node/car/links/site_choice.h"
#include "node/car/parts/car_base.h"
#include "node/car/position/gpsd.h"

namespace sidelink::node {

class PositionPart {
 public:
  explicit PositionPart(CarBase& car) : car_(car) {}
  void start();  // asks gpsd, or stands at the roadside, as the config file says

  Result<> set_site(std::optional<SiteId> site);  // none: go by the position again
  Result<> set_cell(std::string_view name);       // empty: likewise
  Result<> set_fix(const car::Fix& fix);

  // On the loop's thread.
  void follow_site();
  void report(CarStatus& status) const;

  void finish() { gpsd_.reset(); }  // while the loop still runs

 private:
  void move_to(const Pose& pose);
  Instant stand();

  CarBase& car_;
  SiteChoice choice_{car_.own, car_.config.site};
  SiteId site_ = kNoSite;
  std::string gpsd_trouble_;
  std::optional<Gpsd> gpsd_;
  std::optional<Task> standing_;
};

}  // namespace sidelink::node
