// A car's settings.
#pragma once

#include <memory>
#include <vector>

#include "base/ledger_entry.h"
#include "car/channel/settings.h"
#include "car/common/output.h"
#include "wire/city.h"
#include "wire/slips.h"

namespace sidelink::car {

struct Policy {
  bool repair = true;        // false: the car never touches cellular
  bool adaptive = true;      // frames may shrink in trouble, if their source declares a nominal rate
  bool request_copy = true;  // requests also go on the direct link
  // Requested packets are also sent again on the direct link, as far as the channel has room, which cuts
  // missed frames from 5-7% to about 1%. It is off because the design repairs over cellular, and airtime is
  // shared with other services. Turn it on wherever the radio reports its busy share. See
  // journal/both-paths.md.
  bool direct_resend = false;
  double resend_airtime_share = 1;  // a further cap on those resends, as a share of video bytes
  // Deadlines follow the wall clock while both cars' kernels vouch for it, which wins back the radio's delay:
  // about half a point of missed frames. It is off because a clock that lies can then make a frame late, by
  // less than that delay. Turn it on where GNSS keeps the clocks. See journal/shared-clock.md.
  bool shared_clock = false;
  // No datagram crosses the radio sooner. Messages can only show that the least delay is shorter than they
  // took, so it must be declared. The default is less than any radio's preamble and headers take.
  Duration radio_delay_min = 50us;
  double budget_share = 0.08;
  size_t overhead_bytes = kIpv4HeaderBytes;  // billed with each cellular datagram; see Tariff::of()
  ChannelSettings channel;
  std::vector<wire::Setting> pinned;  // the fleet's settings leave these alone
};

struct Config {
  wire::Identity identity;
  std::shared_ptr<const wire::City> city;
  Policy policy;
  std::vector<LedgerEntry> held_entries;  // what Car::entries_to_store() gave before the last restart
};

}  // namespace sidelink::car
