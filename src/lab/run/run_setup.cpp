#include "lab/run/run_setup.h"

namespace sidelink {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Address, ip, port)

namespace lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PolicyOptions, repair, direct_resend, budget_percent, settings)

namespace run {

ControlMessage path_to_message(const std::filesystem::path& path) {
  return Bytes(path.native().begin(), path.native().end());
}

std::filesystem::path path_from_message(const ControlMessage& message) {
  const Bytes bytes = message;
  return std::string(bytes.begin(), bytes.end());
}

void to_json(ControlMessage& out, const RunSetup& run_setup) {
  out = {{"folder", path_to_message(run_setup.folder)},
         {"cars", run_setup.cars},
         {"policy", run_setup.policy},
         {"apart", run_setup.apart},
         {"pictures", run_setup.pictures},
         {"relays", run_setup.relays}};
}

void from_json(const ControlMessage& in, RunSetup& run_setup) {
  run_setup = {path_from_message(in.at("folder")),
               in.at("relays"),
               in.at("cars"),
               in.at("policy"),
               in.at("apart"),
               in.at("pictures")};
}

void to_json(ControlMessage& out, const RunClock& clock) {
  out = {clock.zero.time_since_epoch().count(), clock.wall_at_zero.time_since_epoch().count()};
}

void from_json(const ControlMessage& in, RunClock& clock) {
  clock = {Instant{Duration{in.at(0).get<int64_t>()}},
           WallTime{std::chrono::seconds{in.at(1).get<int64_t>()}}};
}

}  // namespace run
}  // namespace lab
}  // namespace sidelink
