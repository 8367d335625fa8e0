// What the relays' reports say is wrong now, at one site or in the whole fleet, and what may help.
#pragma once

#include "console/figures.h"
#include "console/sources.h"

namespace sidelink::console {

enum class Health : uint8_t { kIdle, kGood, kUnknown, kFair, kBad, kDown };
const char* name_of(Health health);

struct Finding {
  Health health{};
  std::string what;
  std::string advice{};
};
Json json_of(const std::vector<Finding>& findings);

// Of the last half minute, as its cars have reported it.
Video recent_video(const node::RelayStatus& status);

// Whether no car is at any of these relays, and the last streams ended together and without a goodbye. It is
// the rule of the alert RepairsCutOff.
std::optional<Finding> find_cut(std::span<const node::RelayStatus* const> relays);

// Whether their cars lose frames, and next to none are rescued, as in the alert RepairsRescueNothing.
std::optional<Finding> find_useless_repairs(std::span<const node::RelayStatus* const> relays);

// A relay answers questions at a low priority, so a busy one can be silent while it serves its cars. Its
// fellows hear it all the same.
bool is_heard(SiteId site, std::span<const node::RelayStatus* const> relays);

// The worst comes first. A site has at least one. `relays` are all that answered.
std::vector<Finding> diagnose_site(const SiteReport& report,
                                   std::span<const node::RelayStatus* const> relays);
std::vector<Finding> diagnose_fleet(const std::vector<SiteReport>& reports);

// The latest reading of the month's spending, which relays make only while there are limits.
const node::MonthReport* newest_month(std::span<const node::RelayStatus* const> relays);

// Those that answered, of anything that has a `status`.
std::vector<const node::RelayStatus*> statuses_of(const auto& reports) {
  std::vector<const node::RelayStatus*> all;
  for (const auto& report : reports) {
    if (report.status) all.push_back(&*report.status);
  }
  return all;
}

}  // namespace sidelink::console
