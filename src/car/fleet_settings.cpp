#include "car/fleet_settings.h"

namespace sidelink::car {

using enum wire::Setting;

// A car whose own config forbids cellular may have no modem, or an owner who does not pay for one.
wire::Settings without_pinned(wire::Settings settings, const Policy& own) {
  for (const wire::Setting each : own.pinned) settings.erase(each);
  if (!own.repair) settings.erase(kRepair);
  return settings;
}

// The rate is for the car's driver, which has the encoder.
Policy with_settings(Policy own, const wire::Settings& settings) {
  if (settings.contains(kRepair)) {
    own.repair = settings.at(kRepair) != 0;
    own.asks_without_repair = true;
  }
  if (settings.contains(kResend)) own.direct_resend = settings.at(kResend) != 0;
  if (settings.contains(kAdaptive)) own.adaptive = settings.at(kAdaptive) != 0;
  if (settings.contains(kBudgetPercent)) own.budget_share = settings.at(kBudgetPercent) / 100;
  return own;
}

}  // namespace sidelink::car
