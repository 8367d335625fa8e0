// Bills that a request has asked for. Each is read whole, once, into a temporary file, so that all of its
// pages are of one reading and add up to its total.
#pragma once

#include <future>

#include "base/descriptor.h"
#include "console/figures.h"
#include "console/sources.h"

namespace sidelink::console {

inline constexpr uint64_t kBillLinesMax = 100'000'000;
inline constexpr std::chrono::days kTimelineMax{31};  // of one car, which is held in memory

class HeldBill {
 public:
  // With `by_sender`, it has one line for each car, with all cars' figures of the streams that this one sent.
  static Result<HeldBill> read(const Sources& sources, ledger::Filter filter,
                               const ledger::Grouping& grouping, bool by_sender);

  uint64_t size() const { return size_; }
  Result<std::vector<ledger::BillLine>> lines(uint64_t first, uint64_t count) const;
  const ledger::BillLine& total() const { return total_; }
  const std::string& warning() const { return warning_; }

 private:
  Descriptor file_;
  std::vector<off_t> blocks_{0};  // where each begins, and where the last ends
  uint64_t size_ = 0;
  ledger::BillLine total_;
  std::string warning_;
};

// Any thread may call it.
class Bills {
 public:
  static constexpr size_t kHeldMax = 64;
  static constexpr size_t kReadingMax = 2;  // of the fleet's at once
  static constexpr size_t kCarsReadingMax = 8;

  struct Job {
    uint64_t id = 0;
    std::string question;
    ledger::Filter filter;
    ledger::Grouping grouping;
    bool by_sender = false;
    WallTime as_of{};
    std::shared_future<Result<HeldBill>> bill{};

    bool await(Duration patience) const { return bill.wait_for(patience) == std::future_status::ready; }
  };

  explicit Bills(const Sources& sources);

  // One that is being read for the same `question`, or was a moment ago, is given again. It gives nothing
  // while too many are being read.
  std::optional<Job> begin(Job job);
  std::optional<Job> find(uint64_t id, WallTime now);

 private:
  struct Held {
    Job job;
    WallTime used{};
  };

  void forget_old(WallTime now);

  const Sources& sources_;
  std::mutex mutex_;
  std::vector<Held> held_;
  uint64_t next_id_;  // no earlier run's cursor is taken for one of ours
};

}  // namespace sidelink::console
