// A car as a member of its fleet: its credential, whom it trusts, and the settings that it is given.
#pragma once

#include "car/common/month_meter.h"
#include "car/common/output.h"
#include "wire/city.h"
#include "wire/slips.h"

namespace sidelink::car {

struct Parts;

class FleetSide {
 public:
  void set_wall_time(WallTime wall);  // about once a second
  void set_city(std::shared_ptr<const wire::City> city, Instant now);
  void set_identity(const wire::Identity& identity);  // a renewed credential of the same car

  // How far its wall clock is ahead of the time that other clocks agree on, once that is known.
  std::optional<std::chrono::seconds> clock_error() const;
  // A later credential that a relay has sent. Store it, and then give it to set_identity().
  const std::optional<wire::Credential>& renewal() const;
  const wire::Trust& trust() const;  // with the revocations learnt from relays
  const wire::Slips& slips() const;  // to be stored with those, and laid over the city file
  uint32_t slip_changes() const;
  const wire::Settings& settings() const;  // those of the fleet's that are in force
  MonthMeter& month();                     // for its status, and to be stored about once a second
  const MonthMeter& month() const;

 protected:
  explicit FleetSide(Parts& parts) : parts_(parts) {}

 private:
  Parts& parts_;
};

}  // namespace sidelink::car
