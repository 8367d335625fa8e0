// How a scenario is laid out on real processes, and which part of it this machine runs.
#pragma once

#include <filesystem>
#include <optional>

#include "base/address.h"
#include "lab/run/seating.h"

namespace sidelink::lab::run {

// For a run on several machines. Each is given the same scenario, relays and start.
struct MachinePart {
  std::vector<Address> relays;  // of every site, in order
  double start_unix_s = 0;

  std::vector<SiteId> sites;     // whose relays run here
  std::filesystem::path disks;   // holds their folders, which are kept from any earlier start
  std::vector<Address> streets;  // of all the machines that run convoys; they take every n-th in turn
  std::optional<size_t> street;  // which of them this is
};

struct Options {
  std::filesystem::path folder;
  Seating seating = Seating::kAuto;
  uint32_t streets = 0;     // how many processes share the convoys; 0 chooses
  uint32_t workers = 2;     // of each relay
  Range stall_ms;           // stops the receivers' processes this long, about nine times a second
  bool pictures = false;    // picture_tap.h
  bool open_ended = false;  // the scenario's duration is only a limit: Supervisor::cut_short()
  // Relays' disks ignore syncs. It is off because a power loss then breaks promise 4. Turn it on only to show
  // that the checker notices. See journal/switches.md.
  bool syncs_ignored = false;
  std::optional<MachinePart> part;  // none: all of it here, on free loopback ports and empty disks
};

}  // namespace sidelink::lab::run
