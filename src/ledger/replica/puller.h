// Copies what another home has of a shard and this one lacks. It walks the tree of keys from the days down,
// leaves out each branch whose digests agree, and fetches whole each branch that is missing here. The other
// home keeps no state: one request gets one reply, and an unanswered request is repeated.
//
// Two homes never agree on a car that is in a stream. So a list of cars comes with their live rows, and a car
// whose digests differ by only those needs nothing more.
//
// A stamp stands for all that its home had when it was written. So stamps are stored only after a second
// walk, which began once they had been read.
//
// The first walk may leave out closed days that are missing here. An errand then fetches their files before
// the second. The entries of a long day that is missing come by an errand too, before its cars are compared.
#pragma once

#include <map>

#include "ledger/replica/pieces.h"
#include "ledger/replica/roster.h"
#include "ledger/replica/window.h"

namespace sidelink::ledger {

struct PullResult {
  Shard shard = 0;
  SiteId source{};
  Incarnation life{};            // the source's
  bool merged = false;           // all that the source had when the pull began is synced here
  bool source_caught_up = true;  // throughout
  bool sealed = true;            // throughout
  bool partial = false;          // it was `only` for a range
  bool forgetful = false;        // the source could not store this incarnation
  bool skipped = false;          // background repair left out entries of a closed day
  bool left_history = false;     // so `merged` is of all but closed days and stamps
  size_t live_rows = 0;          // that the source has listed
};

class Puller {
 public:
  struct Options {
    std::optional<RowKey> beginning{};  // an empty disk knows it by its digest, and need not fetch it
    bool whole = false;                 // with the entries of closed days
    std::optional<KeyRange> only{};
    // For how long this disk may have missed writes. Any span gives the same rows, but a wrong one takes
    // longer.
    Duration behind = kLiveFor;
    enum class History : uint8_t { kAsFiles, kAsRows, kLeftOut } history = History::kAsFiles;
  };

  // `random` keeps replies to other pullers and runs from matching them.
  Puller(Context& context, const Roster& roster, uint64_t random)
      : context_(context), roster_(roster), id_next_(random << 1) {}

  void start(Shard shard, SiteId source, const Options& options);         // the source is reachable
  void cancel(const ShardSet& shards);                                    // their pulls give no results
  bool on_reply(SiteId from, Incarnation incarnation, ListReply& reply);  // says whether it was awaited
  bool is_mute(SiteId source) const;  // it has left every request unanswered for a while
  void tick();
  Instant next_wakeup() const { return next_check_; }

  std::vector<PullResult> take_results() { return std::exchange(results_, {}); }

 private:
  struct Pull {
    PullResult result;
    size_t unfinished = 0;  // steps and store jobs
    Options options;
    std::vector<Row> stamps{};
    bool second_walk = false;
    std::optional<Errand> errand{};  // for the closed days that the first walk has left out
  };
  struct Step {
    uint64_t pull = 0;
    KeyRange range;
    Level level = Level::kDay;
    uint8_t pieces = 2;
    bool whole_day = false;
  };
  struct Request {
    Step step;
    SiteId source{};
    Instant first_sent;
    JoinedPieces reply;
    Instant due{};
    int tries = 0;
    bool answered = false;
  };
  struct Source {
    // Taken from the back. A pull's newest step goes first, which keeps this short and the store's writes
    // close. A new pull goes last, or pulls that fail and start again would keep others waiting for ever.
    std::deque<Step> steps;
    size_t pieces = 0;  // awaited
  };

  void add_step(Step step);
  void send_requests();
  void send(uint64_t id, Request& request);
  void check_requests();
  void end_request(uint64_t id);
  bool sends_errands(const Pull& pull) const;
  void fetch_entries_first(const Step& step);
  void go_on_after(const Step& step, const Page& page);
  void run_job(uint64_t pull, StoreJob job, std::function<void(const Page&)> next);
  void store(uint64_t pull, std::vector<Row> rows);
  bool is_wanted(const Step& step, const Summary& summary, const Page& theirs, const Page& ours);
  bool leaves_out(const Step& step, const RowKey& missing);
  void descend(const Step& step, const Page& theirs, const Page& ours);
  void finish_one(uint64_t pull);
  void abandon(uint64_t pull);
  void forget(uint64_t pull);

  Context& context_;
  const Roster& roster_;
  uint64_t id_next_;  // even. A repeated request has the odd number after its own
  std::map<SiteId, Instant> unanswered_since_;
  std::map<SiteId, Window> windows_;
  std::map<uint64_t, Pull> pulls_;
  std::map<uint64_t, Request> requests_;
  std::map<SiteId, Source> sources_;  // those with steps or requests
  size_t pieces_ = 0;                 // awaited from all
  size_t rows_unstored_ = 0;
  Instant next_check_ = kNever;
  std::vector<PullResult> results_;
};

}  // namespace sidelink::ledger
