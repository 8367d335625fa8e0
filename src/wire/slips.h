// Slips are the fleet's records that replace one another: some cars' settings, or one site. They travel and
// are stored as revocations are, but only the highest rank counts.
//
// A slip is: u32 rank, u8 kind, the kind's body, and a fleet key's signature. The rank is its version, except
// in settings that have a date: it is that date, in seconds, and the version is among their values.
// An operator's key may sign settings in the fleet key's place. They then hold until that key is revoked.
#pragma once

#include "wire/city.h"
#include "wire/settings.h"

namespace sidelink::wire {

// How many sites a relay tells of. It is fewer than a car names, so that a site which has moved away does not
// crowd out one that is near.
inline constexpr size_t kSitesAround = 12;
static_assert(kSitesAround < Holdings::kSitesMax);

struct CarRange {
  uint32_t first = 0;
  uint32_t last = 0;
};

// As many slips as it takes to name those cars, which must be in ascending order.
std::vector<Bytes> settings_slips(const Settings& values, std::span<const CarRange> cars, uint32_t version,
                                  const SigningKeys& fleet, WallTime date = {});
// A monthly limit that some cars share.
struct Pool {
  static constexpr size_t kNameBytesMax = 64;

  int64_t limit = 0;
  std::vector<CarRange> cars;  // ascending, and apart
};
using Pools = std::map<std::string, Pool>;  // the fleet's has no name
std::vector<Bytes> pool_slips(const Pools& pools, WallTime date, const SigningKeys& fleet);
Bytes signer_slip(const Credential& signer);
std::optional<Credential> signer_in(ByteView slip);  // it proves nothing
// Settings outlast their signer's credential, but are not dated after it.
bool may_sign_settings(const Credential& signer, WallTime date, const Trust& trust);

// `version` is the city's. It has room for 18 neighbours at least, or 56 with ids under 128, and leaves out
// the rest.
Bytes site_slip(const Site& site, uint32_t version, const SigningKeys& fleet);

bool is_slip(ByteView record);
bool is_signed_slip(ByteView record, const Trust& trust);  // by a key in force

// The newest slips. A relay has them all, and a car its own.
class Slips {
 public:
  struct OfSite {
    uint32_t version = 0;
    Site site;
    Bytes bytes;
  };

  bool add(ByteView slip);  // true if it was well formed and new
  bool add_if_signed(ByteView slip, const Trust& trust);
  std::vector<Bytes> all() const;  // but for pools

  uint32_t settings_version() const { return settings_version_; }
  uint32_t settings_rank() const { return settings_rank_; }
  std::optional<Settings> settings_of(CarId car) const;
  std::optional<double> value_of(CarId car, Setting setting) const;
  const Pools& pools() const { return pools_; }
  bool has_limits() const;
  const std::optional<Credential>& signer() const { return signer_; }  // as add_if_signed() found
  uint32_t site_version_max() const { return site_version_max_; }
  const std::map<SiteId, OfSite>& sites() const { return sites_; }
  City laid_over(City city) const;  // with the sites that have changed since its version

  // A car says what it holds, and a relay gives one slip that it lacks.
  Holdings holdings(uint32_t city_version, SiteId home, const std::optional<Position>& position) const;
  std::optional<Bytes> news_for(CarId car, const Holdings& held) const;

 private:
  struct OfCars {
    Settings values;
    Bytes bytes;
  };

  bool add_settings(uint32_t rank, ByteView slip);
  bool add_pool(uint32_t rank, ByteView slip);
  bool add_signer(const Credential& signer);
  bool add_site(uint32_t version, ByteView slip);
  const OfCars* find(CarId car) const;
  std::vector<const OfSite*> around(const Holdings& held, size_t count) const;

  uint32_t settings_rank_ = 0;
  uint32_t settings_version_ = 0;
  std::vector<OfCars> settings_;
  std::map<uint32_t, std::pair<uint32_t, size_t>> ranges_;  // by last car: the first, and which of the above
  Pools pools_;
  std::optional<Credential> signer_;
  std::vector<Credential> signers_;  // all that it has been given, the last at the end
  uint32_t site_version_max_ = 0;
  std::map<SiteId, OfSite> sites_;
};

}  // namespace sidelink::wire
