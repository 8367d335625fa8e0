// Replicas and their disks on a hostile network, in virtual time. It remembers what was submitted and what
// was acknowledged, and checks each acknowledgement against what every home would answer at that moment.
#pragma once

#include <map>
#include <queue>
#include <set>
#include <string>

#include "ledger/memory/memory_store.h"
#include "ledger/replica/replica.h"

namespace sidelink::ledger {

inline SiteId site(size_t number) { return static_cast<SiteId>(number); }
std::vector<SiteId> first_sites(size_t count);
LedgerEntry entry_of(uint32_t car, uint64_t up, uint64_t down = 0, uint64_t stream = 1, int day = 21'000);

class ModelCity {
 public:
  struct Process {
    MemoryDisk disk;
    std::unique_ptr<MemoryStore> store;
    std::unique_ptr<Replica> replica;                                 // none while it is down
    std::unique_ptr<std::deque<std::pair<Instant, Errand>>> errands;  // and when each is due
  };
  struct Node : Process {
    std::optional<Plan> file;  // the city file that it has been given
    Process frozen;            // another with the site's identity
    uint64_t layout_changes = 0;
  };
  struct Link {
    bool cut = false;
    Duration delay{};          // on top of the usual
    uint64_t bytes_per_s = 0;  // if any, messages queue for it
    Instant free_at = kLongAgo;
  };

  ModelCity(size_t sites, uint64_t seed);

  Result<> start(SiteId id);
  void stop(SiteId id);  // unsynced writes are lost, unless the store was flushed
  // Freezes the site's process, and wakes the one that was frozen. If there is none, it starts on an empty
  // disk.
  void swap_process(SiteId id);
  // What a sure answer gives must stay, as if it had been acknowledged.
  void query(CarId car, const Layout& layout, const std::function<bool(SiteId)>& in_reach);
  Ticket submit(SiteId id, std::vector<LedgerEntry> entries);
  // What is acknowledged of these is left for check_everything().
  void submit_unchecked(SiteId id, std::vector<LedgerEntry> entries) {
    unchecked_.insert(submit(id, std::move(entries)));
  }
  void tick(SiteId id);
  void run_for(Duration span);
  bool run_until(const std::function<bool()>& done, Duration span_max);

  bool saved(Ticket ticket) const { return !unsaved_.contains(ticket); }
  bool all_ready() const;  // the nodes that are up
  bool settled() const;    // they are ready, and no shard is moving
  // The next version of the city file. Any other site that has had a node is in it as a retired one.
  Plan file_of(const std::vector<SiteId>& sites);
  const Epoch& newest_epoch(Shard shard) const {
    return *std::ranges::max_element(epochs_[shard], {}, &Epoch::number);
  }
  std::string describe() const;  // each relay's state, for a failure's message
  AskSite ask() const;
  // Notes a violation if any majority that a query would believe lacks something acknowledged, or holds too
  // much.
  void check_everything();

  Instant now;
  WallTime wall{Day{std::chrono::days{21'000}}};
  SeededEntropy entropy;
  std::map<SiteId, Node> nodes;
  std::map<std::pair<SiteId, SiteId>, Link> links;
  std::function<void(SiteId from, SiteId to, Hello&)> rewrite_hello;
  Duration heal_after = kHealAfter;  // for the relays that start from now on
  unsigned loss_percent = 0;
  unsigned duplicate_percent = 0;
  Duration jitter = 200us;
  Duration errand_time = 20ms;   // each relay runs one after another
  bool entries_in_bulk = false;  // otherwise such errands fail at once, and the entries come as datagrams
  std::map<RowKey, Row> submitted;
  std::map<RowKey, Row> acknowledged;
  std::vector<std::string> violations;
  size_t bytes_sent = 0;
  size_t bytes_fetched = 0;  // by errands

 private:
  struct Flying {
    Instant due;
    uint64_t order;
    SiteId from;
    Outgoing message;

    friend bool operator<(const Flying& a, const Flying& b) {
      return std::tie(a.due, a.order) > std::tie(b.due, b.order);
    }
  };

  void run_errands(SiteId id);
  void note_epochs(const Layout& layout);
  void check(Shard shard);
  void check_majorities(Shard shard, size_t majority,
                        const std::vector<std::pair<SiteIncarnation, Answer>>& answers);

  std::priority_queue<Flying> flying_;
  uint64_t order_ = 0;
  uint32_t file_version_ = 1;
  std::array<std::set<Epoch>, kShards> epochs_;  // all that any relay has been in, or has guessed at
  std::map<Ticket, std::vector<LedgerEntry>> unsaved_;
  std::set<Ticket> unchecked_;
};

}  // namespace sidelink::ledger
