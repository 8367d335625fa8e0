// A shard's homes change only by epochs. Each is a small ledger with fixed homes, and it begins with all that
// the one before it acknowledged on a majority of them. replica/mover.h says how.
#pragma once

#include <vector>

#include "ledger/homes/incarnation.h"
#include "ledger/homes/shards.h"

namespace sidelink::ledger {

using EpochNumber = uint32_t;

inline constexpr EpochNumber kUnknownEpoch = 0;
inline constexpr EpochNumber kFirstEpoch = 1;
// An epoch that an operator forced skips this far, to outrank any that the lost homes may have decided.
inline constexpr EpochNumber kForcedStep = 100;

// The end of an epoch that one of its homes was away for.
struct MissedEnd {
  EpochNumber epoch = kUnknownEpoch;
  std::vector<SiteIncarnation> lives{};  // of its homes, as the mover had last seen them serve

  friend auto operator<=>(const MissedEnd&, const MissedEnd&) = default;  // NOLINT(modernize-use-nullptr)
};

struct Epoch {
  uint64_t ledger = 0;  // the fingerprint of the first epochs' homes
  EpochNumber number = kUnknownEpoch;
  uint32_t city_version = 0;    // no older city file moves the shard again
  std::vector<SiteId> homes{};  // ascending
  // The lives that were filled from the epoch before. Only these need not catch up.
  std::vector<SiteIncarnation> founders{};
  // The latest. By this, the home that was away can tell that it did not serve an epoch which had ended.
  MissedEnd missed{};

  bool has(SiteId site) const { return std::ranges::count(homes, site) > 0; }
  size_t majority() const { return homes.size() / 2 + 1; }
  Incarnation founder(SiteId site) const;  // zero if it is none

  // The greater is the later. Two have one number only after a loss past the cover.
  friend auto operator<=>(const Epoch&, const Epoch&) = default;  // NOLINT(modernize-use-nullptr)
};

// A home's part in deciding the next epoch, by Paxos. A home that has one is sealed.
struct Promise {
  uint64_t ballot = 0;  // it accepts no lower one
  uint64_t accepted_in = 0;
  Epoch accepted{};

  void merge(const Promise& other);
  friend bool operator==(const Promise&, const Promise&) = default;
};

void put_epoch(ByteWriter& out, const Epoch& epoch);
Epoch get_epoch(ByteReader& in);
void put_promise(ByteWriter& out, const Promise& promise);
Promise get_promise(ByteReader& in);

}  // namespace sidelink::ledger
