// The config files that the key commands write beside new members' keys.
#pragma once

#include "cli/fleet_options.h"

namespace sidelink::cli {

// On one machine, each process needs ports of its own.
inline constexpr uint32_t kTrialCarsMax = 100;

Result<> write_relay_config(FleetFolder& folder, const wire::Site& site);

// One for all real cars, whose direct radio is that network interface. Each has its own key as car.key.
std::filesystem::path car_config_path(const FleetFolder& folder);
Result<> write_car_config(const FleetFolder& folder, const std::string& radio);

// It replaces any that is there, which was written for the place of a camera that has been revoked.
std::filesystem::path camera_config_path(const FleetFolder& folder, uint32_t id);
Result<> write_camera_config(const FleetFolder& folder, uint32_t id, const std::string& radio,
                             const std::string& roadside_table);

// For a trial on one machine, of cars 1 to `cars`: in convoys of four, the first streams a drawn road over
// loopback and the others watch it.
Result<> write_trial_car_config(FleetFolder& folder, uint32_t id, uint32_t cars);

}  // namespace sidelink::cli
