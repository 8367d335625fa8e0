#include "car/sides/fleet_settings.h"

#include "car/path/inquiry_purse.h"
#include "car/path/upkeep.h"

namespace sidelink::car {

using enum wire::Setting;

// A car whose own config forbids cellular may have no modem, or an owner who does not pay for one.
wire::Settings without_pinned(wire::Settings settings, const Policy& own) {
  for (const wire::Setting each : own.pinned) settings.erase(each);
  if (!own.repair) settings.erase(kRepair);
  // No rate is taken at which the highest cap that the car may use could not pay for questions.
  const double percent =
      std::max(100 * own.budget_share, settings.contains(kBudgetPercent) ? settings.at(kBudgetPercent) : 0);
  const auto pays = [&](double mbps) {
    constexpr double kRounding = 0.001;
    return mbps >= wire::kFleetMbpsMin &&
           (mbps + kRounding) * percent >= wire::kAskingMbps * 100 * Policy().budget_share;
  };
  if (settings.contains(kBitrateMbps) && !pays(settings.at(kBitrateMbps))) settings.erase(kBitrateMbps);
  return settings;
}

wire::Settings fitted_to(const SourceInfo& source, wire::Settings settings, const Policy& own,
                         const Prices& prices) {
  if (!settings.contains(kBudgetPercent) || source.floor_bytes_per_s <= 0) return settings;
  const double needed = asking_bytes_per_s(prices);
  const double full = source.full_bytes_per_s();
  const double per_percent = inquiry_share(0.01, std::min(source.floor_bytes_per_s / full, 1.0)) * full;
  const double least = std::min(std::round(100 * needed / per_percent) / 100, 100 * own.budget_share);
  settings[kBudgetPercent] = std::max(settings[kBudgetPercent], least);
  return settings;
}

void take_limits(const wire::Settings& from, wire::Settings& into) {
  for (const wire::Setting each : {kRepair, kCarLimit, kPooled}) {
    into.erase(each);
    if (from.contains(each)) into[each] = from.at(each);
  }
}

// The rate is for the car's driver, which has the encoder. `repair` and the limits are for its MonthMeter.
Policy with_settings(Policy own, const wire::Settings& settings) {
  if (settings.contains(kResend)) own.direct_resend = settings.at(kResend) != 0;
  if (settings.contains(kAdaptive)) own.adaptive = settings.at(kAdaptive) != 0;
  if (settings.contains(kBudgetPercent)) own.budget_share = settings.at(kBudgetPercent) / 100;
  return own;
}

}  // namespace sidelink::car
