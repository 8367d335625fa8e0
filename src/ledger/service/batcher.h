// Gathers the questions that fibers have for one relay. Those that come while a request is under way travel
// together in the next, since a request costs far more than most answers. Over a long link a request also
// waits a moment while more keep coming, or they would wait for a whole round trip.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "ledger/query/fibers.h"

namespace sidelink::ledger {

// Any thread may call it.
class Batcher {
 public:
  // Gives the outcomes of the first few, and of one at least. One thread at a time calls it.
  using Send = std::function<std::vector<Result<std::string>>(std::span<const std::string_view>)>;

  // A question is sent only after it was asked, so its answer is as fresh as if it had gone alone.
  // Writes go first, because a relay does all of a request's at once, and can answer only the first few.
  // A request has no more than `bytes_max`, unless its one question has.
  Result<std::string> ask(std::string question, const Send& send, bool writes = false,
                          size_t bytes_max = SIZE_MAX);
  size_t waiting() const;  // those that are under way too

 private:
  struct Call {
    std::string question;
    bool writes = false;
    std::optional<Result<std::string>> outcome{};
    Signal changed{};
  };

  void linger(std::unique_lock<std::mutex>& lock) const;
  void send_some(const Send& send, size_t bytes_max, std::unique_lock<std::mutex>& lock);

  mutable std::mutex mutex_;
  std::deque<Call*> calls_;
  bool sending_ = false;
  std::optional<Duration> quickest_;  // of its requests
};

}  // namespace sidelink::ledger
