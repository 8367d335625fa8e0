// Which relays keep which cars' entries. Every party computes the same answer from the city's list of sites.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "ledger/homes/disk_record.h"
#include "wire/city.h"

namespace sidelink::ledger {

// Homes are chosen by rendezvous hashing, so one site more or fewer changes at most one home of any shard. A
// site is passed over if its failure domain has its fill of that shard's homes.
class Layout {
 public:
  // With no `homes`, the sites have no failure domains.
  explicit Layout(std::vector<SiteId> sites, std::vector<SiteId> homes = {});
  explicit Layout(const wire::City& city);

  const std::vector<SiteId>& sites() const { return sites_; }  // ascending
  bool has(SiteId site) const;
  std::span<const SiteId> homes(Shard shard) const;  // ascending
  bool is_home(SiteId site, Shard shard) const;
  ShardSet shards_of(SiteId site) const;
  size_t majority() const { return homes_per_shard_ / 2 + 1; }
  size_t losses_covered() const { return homes_per_shard_ - majority(); }  // of disks, at once

  std::vector<SiteId> moved_homes() const;  // as the constructor takes them
  // A failure domain that had to be given more of a shard's homes than it may have, if there is one.
  const std::string& crowded_domain() const { return crowded_domain_; }

  // Two parties work together only while this agrees.
  uint64_t fingerprint() const { return fingerprint_; }

 private:
  void move_homes(std::vector<SiteId> homes);
  void index_shards();

  std::vector<SiteId> sites_;
  size_t homes_per_shard_;
  std::vector<SiteId> homes_;     // shard after shard
  std::vector<ShardSet> shards_;  // for each of the sites
  bool moved_ = false;
  std::string crowded_domain_;
  uint64_t fingerprint_ = 0;
};

inline Layout layout_of(const wire::City& city) { return Layout(city); }

// What a disk remembers of the city, so that it can refuse a list of sites that would strand its entries.
struct Membership {
  std::vector<SiteId> current;   // empty on a new disk
  std::vector<SiteId> previous;  // empty once every site has caught up under `current`
  // Each shard's homes in turn, where failure domains moved any. Empty if the list of sites gives them.
  std::vector<SiteId> current_homes;
  std::vector<SiteId> previous_homes;
  std::vector<SiteIncarnation> incarnations;  // its own site's too, by site
  DiskRecord record;
  // A disk that began during a change has no `previous`. This is that layout's fingerprint, as a peer gave
  // it.
  std::optional<uint64_t> joined_from{};

  bool changing() const { return !previous.empty() || joined_from; }
  std::optional<Layout> previous_layout() const;
  void finish_change();
  friend bool operator==(const Membership&, const Membership&) = default;
};

// A membership's homes and incarnations. The rest is stored apart.
Bytes encode_details(const Membership& membership);
// Gives false if release 0.4.0 marked the file as one that had never caught up.
bool decode_details(ByteReader& in, Membership& membership);

// Formats 1 to 4 kept no record. This gives such a file the one that its sites and incarnations imply.
void convert_old_record(Membership& membership, SiteId self);

// The membership after taking `next` on, or why that is unsafe: sites change one at a time, and so do
// the homes of any one shard, and a change
// must finish, or be undone, before the next begins.
Result<Membership> change_membership(const Membership& known, const Layout& next);

}  // namespace sidelink::ledger
