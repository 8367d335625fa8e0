// A car's link to its relays.
#pragma once

#include "base/tariff.h"
#include "car/common/output.h"
#include "car/common/path_state.h"
#include "wire/cell.h"

namespace sidelink::car {

struct Parts;

class CellularSide {
 public:
  void set_site(SiteId site, Instant now);
  void set_cell(wire::CellId cell);  // kNoCell: go by the position
  void set_bearers(const Bearers& bearers);
  void set_modem_up(bool up, Instant now);  // while it is down, nothing is sent over cellular or counted
  void on_cellular(ByteView datagram, Instant arrived, Instant now);

  // Of the repair path that is doing worst, if the car is in several streams. No relay while none answers.
  PathState path_state() const;
  std::optional<SiteId> relay() const;
  bool closed() const;  // no stream is under way, and no closing report is still waiting for its answer
  std::optional<RoundTripSample> last_round_trip() const;  // to the relay

 protected:
  explicit CellularSide(Parts& parts) : parts_(parts) {}

 private:
  Parts& parts_;
};

}  // namespace sidelink::car
