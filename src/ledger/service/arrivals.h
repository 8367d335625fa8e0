// Joins the pieces in which a large file is put, since a relay allows each request only a few seconds. The
// extent of such a question has the piece's offset, and the size of the whole.
#pragma once

#include <mutex>

#include "ledger/query/query.h"

namespace sidelink::ledger {

// Any thread may call it.
class Arrivals {
 public:
  // Says whether the question now has the whole file as its content.
  Result<bool> join(Question& question, Instant now);

 private:
  struct Begun {
    Bytes bytes;
    uint64_t size = 0;
    Instant last{};
  };

  std::mutex mutex_;
  std::map<std::pair<Shard, StreamId>, Begun> begun_;
};

}  // namespace sidelink::ledger
