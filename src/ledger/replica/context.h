// What the parts of one replica share: who it is, the layout in force, and its ways out to peers and disk.
#pragma once

#include <deque>
#include <functional>

#include "ledger/replica/message.h"

namespace sidelink::ledger {

struct Outgoing {
  SiteId to{};
  Bytes bytes;
};

// Every abnormal outcome, and the work done.
struct Counters {
  uint64_t entries_saved = 0;       // accepted here, and synced by a majority
  uint64_t entries_expired = 0;     // found no majority in time; the relay submits them again
  uint64_t entries_refused = 0;     // too many were waiting already
  uint64_t votes_superseded = 0;    // times that a majority had voted, but not for each other's incarnations
  uint64_t writes_repeated = 0;     // still needed, and without a vote in time
  uint64_t writes_shed = 0;         // dropped because the disk was too far behind
  uint64_t store_failures = 0;      // jobs that the disk failed, as when it is full
  uint64_t files_lost = 0;          // files found damaged while running
  uint64_t superseded = 0;          // times that it learnt that another process had run as this site
  uint64_t rows_copied = 0;         // fetched by catch-up and background repair
  uint64_t pulls_abandoned = 0;     // the other home fell silent or restarted
  uint64_t messages_malformed = 0;  // unreadable, or of another version
  uint64_t messages_foreign = 0;    // from a relay with a different list of sites
};

// What is known of the past of a replica's file.
enum class FilePast : uint8_t {
  kBlank,        // this run began it, and no peer has named an earlier life of the site
  kUnfilled,     // an earlier run or a restore began it, and it has never caught up
  kReplacement,  // it began blank in a working city that knew the site already, and has never caught up
  kFilled,       // it has caught up at some time
};

class Context {
 public:
  // Runs within a later tick of the replica, unless the file is lost first.
  using Continuation = std::function<void(StoreOutcome&)>;

  Context(SiteId site, Layout initial, Store& store, Entropy& source);

  void send(SiteId to, Body body);
  void submit(StoreJob job, Continuation next);
  bool disk_behind() const { return rows_waiting_ > kRowsWaitingMax; }

  // Hands one of the store's outcomes to its continuation, and says whether there was one.
  bool collect();
  // Begins a life later than `last`, in which nothing has caught up yet.
  void renew(Incarnation last);
  // Becomes a new incarnation if the store has lost its file, and says so.
  bool renew_if_file_lost();

  bool ready() const { return caught_up == layout.shards_of(self); }
  bool disk_lost() const {
    const FileState file = store_.file_state();
    return file == FileState::kDamaged || ((file == FileState::kNew || began_unfilled) && !ready());
  }
  bool filled() const { return file_past == FilePast::kFilled; }
  uint64_t generation() const { return generation_; }
  Instant store_wake() const { return store_.next_wakeup(); }

  const SiteId self;
  Entropy& entropy;
  Layout layout;
  Incarnation incarnation{};
  ShardSet caught_up;           // the shards for which this replica votes and answers
  bool began_unfilled = false;  // the file had never caught up when this run began
  FilePast file_past;
  Instant now = kLongAgo;
  Counters counters;
  std::vector<Outgoing> outbox;
  std::deque<Message> loopback;  // to itself, as a home of what it accepted

 private:
  static constexpr size_t kRowsWaitingMax = 250'000;

  struct Waiting {
    size_t weight = 0;
    Continuation next;
  };

  Store& store_;
  uint64_t generation_;
  std::deque<Waiting> waiting_;
  size_t rows_waiting_ = 0;
};

}  // namespace sidelink::ledger
