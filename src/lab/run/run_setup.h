// What all the processes of a run on one machine share: the folder, the addresses, and the zero of true time.
#pragma once

#include <filesystem>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "lab/run/control_channel.h"
#include "lab/scenario/scenario.h"
#include "node/io/clock.h"

namespace sidelink::lab::run {

// As bytes, because a path need not be UTF-8.
ControlMessage path_to_message(const std::filesystem::path& path);
std::filesystem::path path_from_message(const ControlMessage& message);

struct RunSetup {
  std::filesystem::path folder;
  std::vector<Address> relays;  // by site: UDP for traffic, and the same port on TCP for queries
  Address cars;                 // where the cars' cellular sockets are bound; the port is always zero
  PolicyOptions policy;
  bool apart = false;     // relays and streets may be on different machines (trunk.h)
  bool pictures = false;  // cars publish what they show (picture_tap.h)

  // The scenario as it is run, overrides included. Workers read this copy.
  std::filesystem::path scenario_file() const { return folder / "scenario.toml"; }
};

void to_json(ControlMessage& out, const RunSetup& run_setup);
void from_json(const ControlMessage& in, RunSetup& run_setup);

// True time is the machine's monotonic clock, counted from one instant.
struct RunClock {
  Instant zero;
  WallTime wall_at_zero;

  RunTime now() const { return from_system(node::system_now()); }
  RunTime from_system(Instant system) const { return system - zero; }
  Instant to_system(RunTime time) const { return time >= kEndOfTime ? kNever : zero + time; }
};

void to_json(ControlMessage& out, const RunClock& clock);
void from_json(const ControlMessage& in, RunClock& clock);

}  // namespace sidelink::lab::run
