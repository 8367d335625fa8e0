// Copies what another home has of a shard and this one lacks. It walks the tree of keys from the days down,
// leaves out each branch whose digests agree, and fetches whole each branch that is missing here. The other
// home keeps no state: one request gets one reply, and an unanswered request is repeated.
//
// A stamp stands for all that its home had when it was written. So stamps are stored only after a second
// walk, which began once they had been read.
#pragma once

#include <map>

#include "ledger/replica/roster.h"

namespace sidelink::ledger {

struct PullResult {
  Shard shard = 0;
  SiteId source{};
  Incarnation life{};                    // the source's
  bool merged = false;                   // all that the source had when the pull began is synced here
  bool source_caught_up = true;          // throughout
  SiteId former = kNoSite;               // as the source named it
  bool moving = false;                   // the source said that a change of the city is under way
  bool forgetful = false;                // the source could not store this incarnation
  bool skipped = false;                  // background repair left out entries of a closed day
  std::vector<SiteId> previous_homes{};  // as the source named them
};

class Puller {
 public:
  Puller(Context& context, const Roster& roster)
      : context_(context), roster_(roster), id_next_(context.entropy.next()) {}

  // The source is reachable. An empty disk knows `beginning` by its digest, and need not fetch it.
  void start(Shard shard, SiteId source, std::optional<RowKey> beginning = {});
  void cancel_all();
  void on_reply(SiteId from, Incarnation incarnation, ListReply reply);
  void tick();
  Instant next_wakeup() const { return next_check_; }

  std::vector<PullResult> take_results() { return std::exchange(results_, {}); }

 private:
  struct Pull {
    PullResult result;
    size_t unfinished = 0;  // steps and store jobs
    std::optional<RowKey> beginning{};
    std::vector<Row> stamps{};
    bool second_walk = false;
  };
  struct Step {
    uint64_t pull = 0;
    KeyRange range;
    Level level = Level::kDay;
    std::vector<Row> rows{};  // fetched from just before the range, and not yet given to the store
  };
  struct Request {
    Step step;
    SiteId source{};
    Instant due;
    int tries = 0;
  };
  struct Source {
    // Taken from the back. A pull's newest step goes first, which keeps this short and the store's writes
    // close. A new pull goes last, or pulls that fail and start again would keep others waiting for ever.
    std::deque<Step> steps;
    size_t requests = 0;
  };

  void add_step(Step step);
  void send_requests();
  void send(uint64_t id, Request& request);
  void check_requests();
  void run_job(uint64_t pull, StoreJob job, std::function<void(const Page&)> next);
  void store(uint64_t pull, std::vector<Row> rows);
  void descend(const Step& step, const Page& theirs, const Page& ours);
  void finish_one(uint64_t pull);
  void abandon(uint64_t pull);

  Context& context_;
  const Roster& roster_;
  uint64_t id_next_;  // starts at random, so that replies to an earlier run match nothing
  std::map<uint64_t, Pull> pulls_;
  std::map<uint64_t, Request> requests_;
  std::map<SiteId, Source> sources_;  // those with steps or requests
  size_t rows_unstored_ = 0;
  Instant next_check_ = kNever;
  std::vector<PullResult> results_;
};

}  // namespace sidelink::ledger
