// The city: its relay sites, their keys and neighbours, and whom the fleet trusts. Nothing in it is secret.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/position.h"
#include "base/result.h"
#include "wire/credential.h"

namespace sidelink::wire {

using sidelink::Position;

inline constexpr size_t kSitesMax = 1024;
inline constexpr double kWeightStep = 0.01;
inline constexpr double kWeightMax = 10'000;

struct Site {
  SiteId id{};
  Address address;          // UDP, for cars and other relays
  PublicKey key{};          // the exchange key of its credential
  uint32_t key_serial = 0;  // that credential's serial, by which a revocation names it
  std::vector<SiteId> neighbours;
  std::optional<Position> position;
  Address query;        // TCP, for ledger queries and status
  std::string domain;   // shared with the sites that one failure could take with it; empty if there are none
  std::string metro{};  // a failure domain too
  double weight = 1;    // its part of the ledger
  bool serves_cars = true;
  std::optional<Address> backhaul{};  // UDP, for other relays, if they cannot use `address`
  // The names that the operator's commands looked up for those two addresses. Nothing else asks a name
  // server.
  std::string host{};
  std::string backhaul_host{};
  std::string name{};  // for people

  const Address& address_for_relays() const { return backhaul ? *backhaul : address; }
  friend bool operator==(const Site&, const Site&) = default;
};

struct City {
  uint32_t version = 1;     // grows with every change of the file
  std::vector<Site> sites;  // in order of id
  Trust trust;
  // How many of a ledger shard's homes one failure domain may hold, if not the most that are no majority.
  std::optional<size_t> homes_per_domain;
  std::optional<Signature> signature;  // as the file had it; see is_signed()
  bool even_placement = false;         // see ledger/homes/placement.h. A metro or a weight implies it
  // These serve no cars and get no shards. They hand over what they hold, until their keys are revoked.
  std::vector<Site> retired{};
  std::string history{};  // see fleet/city_history.h. It is not signed

  const Site* find(SiteId id) const;
  const Site* find_relay(SiteId id) const;  // a retired one too
  // Of the sites that serve cars. It is kNoSite unless they all have positions.
  SiteId nearest(const Position& position) const;
  bool places_evenly() const;
};

Result<> check_site_name(std::string_view name);  // any line of up to 100 bytes of UTF-8
// Up to 64 bytes of UTF-8, as a place would be called; or empty.
Result<> check_domain_name(std::string_view name);

// Sites 0 to count - 1, row by row on a grid ceil(sqrt(count)) wide and 1 km apart. Sites that touch,
// diagonals too, are neighbours. Addresses and keys are left for the caller.
std::vector<Site> grid_sites(size_t count, const Position& origin = {});

}  // namespace sidelink::wire
