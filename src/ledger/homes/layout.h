// Which relays keep which cars' entries, as far as one party knows.
#pragma once

#include <atomic>
#include <forward_list>
#include <functional>
#include <memory>
#include <mutex>
#include <span>

#include "base/time.h"
#include "ledger/homes/epoch.h"
#include "ledger/homes/placement.h"

namespace sidelink::ledger {

// One that is made from a list of sites takes that list for the ledger's first. Relays then put it right.
class Layout {
 public:
  // `homes` has each shard's in turn. With none, the sites have no failure domains.
  explicit Layout(std::vector<SiteId> sites, const std::vector<SiteId>& homes = {});
  explicit Layout(const wire::City& city);

  const std::vector<SiteId>& sites() const { return sites_; }  // that it was made from, ascending
  const std::vector<SiteId>& retired() const { return retired_; }
  bool has(SiteId site) const;  // among either

  const Epoch& epoch(Shard shard) const {
    const Epoch* later = followed_.newest[shard].load(std::memory_order_acquire);
    return later != nullptr ? *later : epochs_[shard];
  }
  std::span<const SiteId> homes(Shard shard) const { return epoch(shard).homes; }
  bool is_home(SiteId site, Shard shard) const { return epoch(shard).has(site); }
  size_t majority(Shard shard) const { return epoch(shard).majority(); }
  ShardSet shards_of(SiteId site) const;

  // The homes that the city file adds to these, if it covers a loss that these do not survive. Such a loss
  // can put back all of them that knew of the shard's move, and then only the newcomers know.
  // There are none for whoever has heard from all of these homes, and found no seal, if a move seals more of
  // them than can be lost.
  enum class Heard : bool { kSome, kAll };
  std::vector<const wire::Site*> newcomers(Shard shard, std::span<const SiteId> homes, Heard heard) const;

  // Names the ledger, whatever has moved since its first epochs. Two relays work together only if it agrees.
  uint64_t fingerprint() const { return epochs_.front().ledger; }
  std::vector<SiteId> moved_homes() const;  // as the constructor takes them

  void set(Shard shard, Epoch epoch) { epochs_[shard] = std::move(epoch); }
  // A client's way to learn of a move. Any thread may call it, and what epoch() has given stays valid.
  void follow(Shard shard, Epoch epoch) const;

  // For a client whose questions cross a network. It asks a shard's homes at the same time, and so too the
  // questions that do not depend on each other. Whatever it asks through must be safe for many threads.
  bool asks_at_once = false;
  // How a client waits for a shard that is moving.
  struct Patience {
    Duration lasts{};
    std::function<void(Duration)> pause{};
  } patience;

 private:
  // It only saves questions, so a copy begins without it.
  struct Followed {
    Followed() = default;
    Followed(const Followed& /*other*/) {}
    Followed& operator=(const Followed& other);
    ~Followed() = default;

    std::mutex mutex;
    std::forward_list<Epoch> all;
    std::array<std::atomic<const Epoch*>, kShards> newest{};
  };

  std::vector<SiteId> sites_;
  std::vector<SiteId> retired_;
  std::vector<Epoch> epochs_;
  std::shared_ptr<const wire::City> places_;  // only its sites
  bool moved_ = false;
  mutable Followed followed_;
};

inline Layout layout_of(const wire::City& city) { return Layout(city); }

// Where a relay's city file wants the shards.
class Plan : public Layout {
 public:
  explicit Plan(std::shared_ptr<const wire::City> city) : Layout(*city), city_(std::move(city)) {}
  explicit Plan(const wire::City& city) : Plan(std::make_shared<const wire::City>(city)) {}
  explicit Plan(const std::vector<SiteId>& sites, const std::vector<SiteId>& homes = {});

  const wire::City& city() const { return *city_; }

 private:
  std::shared_ptr<const wire::City> city_;
};

}  // namespace sidelink::ledger
