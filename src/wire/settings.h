// What an operator can set for cars from afar. A new setting needs a name in the enum, a row in the table,
// and a line where the car uses it: see car/fleet_settings.cpp.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string_view>

namespace sidelink::wire {

// The numbers are on the wire. A car passes over one that it does not know.
enum class Setting : uint8_t {
  kRepair,
  kResend,
  kAdaptive,
  kBitrateMbps,
  kBudgetPercent,
  kCarLimit,
  kPooled
};

struct SettingRule {
  Setting setting{};
  std::string_view name;
  bool is_switch = true;
  double min = 0;
  double max = 1;
};

inline constexpr std::array kSettingRules{
    SettingRule{Setting::kRepair, "repair"},
    SettingRule{Setting::kResend, "resend"},
    SettingRule{Setting::kAdaptive, "adaptive"},
    SettingRule{Setting::kBitrateMbps, "bitrate_mbps", false, 0.1, 50},
    SettingRule{Setting::kBudgetPercent, "budget_percent", false, 1, 100},
};

// The monthly limits, which no car's config can pin: its own in bytes, and whether it is in any pool.
constexpr bool is_limit(Setting setting) {
  return setting == Setting::kCarLimit || setting == Setting::kPooled;
}

// Under this rate the built-in encoder's streams keep ending before they can pay for a question to a relay,
// so the car would never hear of the next settings.
inline constexpr double kFleetMbpsMin = 0.4;
// What pays for such questions at the usual cap and floor, over IPv4, with a quarter to spare.
inline constexpr double kAskingMbps = 0.2;

using Settings = std::map<Setting, double>;  // to a thousandth, and never negative

}  // namespace sidelink::wire
