// What the ledger knows of the cars themselves, and which of them will soon be shut out.
#pragma once

#include <map>

#include "base/car_standing.h"
#include "ledger/query/query.h"
#include "wire/credential_list.h"

namespace sidelink::ledger {

// A credential that ends within this time raises the alert.
inline constexpr std::chrono::days kExpiryNotice{14};

using Standings = std::map<CarId, CarStanding>;  // each under the car's newest keys

Result<Standings> read_standings(const Layout& layout, const AskSite& ask, size_t threads = 1,
                                 const Filter& shards = {});

struct ExpiringCar {
  CarId car{};
  WallTime expiry{};                // of the credential that it holds
  std::optional<WallTime> renewal;  // the expiry of one that waits for it
  std::optional<CarStanding> standing;
  bool is_void = false;      // the fleet key that signed what it holds has been retired
  bool key_unknown = false;  // a fleet key has been retired, and nothing shows which one signed what it holds
};

// The cars, listed or seen, that are not revoked, and are not known to hold a good credential that lasts
// beyond `until`.
std::vector<ExpiringCar> expiring_cars(const wire::CredentialList& list, const Standings& standings,
                                       const wire::Trust& trust, WallTime until);

}  // namespace sidelink::ledger
