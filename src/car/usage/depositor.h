// While no relay takes a car's counts, only its own disk has them. So it then leaves them with the other cars
// of its streams, over the free direct link, and keeps theirs. A car that has restarted is given its own
// back.
#pragma once

#include <set>

#include "base/recent_set.h"
#include "car/usage/usage_log.h"

namespace sidelink::car {

class Depositor {
 public:
  Depositor(Context& context, UsageLog& usage) : context_(context), usage_(usage) {}

  // `streams` are those that the car is in, and `loss` is what a burst takes of its best link in them.
  void tick(std::span<const StreamId> streams, double loss, Instant now);
  Instant next_wakeup() const;

  struct Viewer {
    StreamId stream{};
    CarId car{};
    Instant last_heard;  // on the direct link
    bool without_relay = false;
  };
  // Only a sender knows that it hears a viewer badly. It then pleads for more of that viewer's deposits.
  void plead_if_unheard(const Viewer& viewer, Instant now);
  // A viewer that is refused has no stream to pay for a report, so that stream's cars take in what it missed.
  void leave_wait(StreamId stream, bool last, Instant now);
  void on_deposit(StreamId stream, ByteView bytes, Instant now);

 private:
  void send(ByteView deposit, Instant now);
  void send(ByteView deposit, StreamId stream, Instant now);
  void take_back(const wire::Deposit& deposit);

  Context& context_;
  UsageLog& usage_;
  std::map<StreamId, Instant> streams_;  // when the car was last in each
  Instant ticked_at_ = kLongAgo;
  uint32_t number_ = 0;
  int withdrawals_owed_ = 0;
  Instant sent_at_ = kLongAgo;
  Duration gap_ = kDepositGap;
  std::map<CarId, Instant> pleaded_at_;
  Instant plea_heard_at_ = kLongAgo;
  Instant given_back_at_ = kLongAgo;
  RecentSet<std::set<std::pair<WriterId, uint32_t>>> taken_back_{
      kDepositsKeptMax};  // a repeat costs no report
  Instant wait_due_ = kLongAgo;
  Instant forged_at_ = kLongAgo;
};

}  // namespace sidelink::car
