// How a relay that is starting learns of the revocations and fleet keys that it has missed. It cannot know
// whether its disk is old, so it always asks.
#pragma once

#include <condition_variable>
#include <thread>

#include "fleet/depot.h"

namespace sidelink::fleet {

// Its neighbours come first, since a cut is likeliest to leave those in reach. The rest are shuffled.
std::vector<SiteId> peers_to_ask(const wire::City& city, SiteId own, uint64_t seed);

// It begins to ask as it is made. Calls that were given up are waited for only when it is destroyed.
class Inquiry {
 public:
  static constexpr size_t kAskedAtOnce = 32;  // for each that fails, another is asked
  // Cars may have no other relay, and are promised a path within 2 s.
  static constexpr Duration kSilenceWait = 500ms;
  static constexpr Duration kRecordsWait = 2s;  // from peers that have answered, and have another city

  struct Findings {
    wire::Trust trust;  // the city's own, and all that was heard
    size_t peers_heard = 0;
    bool cut_short = false;  // some peers had yet to answer
  };

  Inquiry(const wire::City& city, std::vector<SiteId> peers, std::function<DepotCall(SiteId)> connect);

  Findings findings(Duration silence_wait = kSilenceWait, Duration records_wait = kRecordsWait);

 private:
  // The peers that say that they have the same city. Its records may be megabytes, so not all are asked for
  // them. But one alone could be a stolen relay that leaves some out.
  struct Holders {
    static constexpr int kReadsEnough = 2;
    int reading = 0;
    int read = 0;
  };

  void ask_until_heard();
  bool ask(SiteId peer);
  bool read_records(const DepotCall& call);

  const wire::Trust own_trust_;
  const uint64_t own_digest_;
  const std::vector<SiteId> peers_;
  const std::function<DepotCall(SiteId)> connect_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Findings findings_;
  std::map<uint64_t, Holders> by_digest_;
  size_t next_peer_ = 0;
  size_t asking_ = 0;
  size_t unread_ = 0;  // peers that have answered with another city
  bool over_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace sidelink::fleet
