// What pays for a stream's cellular bytes. Whoever causes a byte pays first, replies and onward legs too.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/time.h"

namespace sidelink::car {

inline constexpr Duration kBudgetWindow = 10s;  // over which the cap holds

// Credit is the part of a stream's budget that its sender lends to one receiver, for that receiver's own
// cellular messages. Requests for repairs leave this much of it, which is some 27 tries at a relay. The
// sum grows with the headers: see Prices::for_headers().
inline constexpr int64_t kCreditKept = 2000;
inline constexpr int64_t kCreditForRequests = 1800;  // what a receiver may hold beyond that

// A try tells of no more spending than this, which fits in four bytes.
inline constexpr int64_t kCreditSpentMax = (1 << 28) - 1;

// A receiver that has been off the direct link this long is called blind.
inline constexpr Duration kBlindAfter = 250ms;

// After this long it gives up its place to a car that wants it. A collision burst is shorter.
inline constexpr Duration kSilenceYields = 6s;

// A burst that takes more than this share of the packets is an outage.
inline constexpr double kOutageLoss = 0.9;

// A receiver stops spending this long after the sender last confirmed its credit, so the sender knows when
// the credit of a receiver that vanished can no longer be used.
inline constexpr Duration kCreditLease = 12s;

// A sender that the direct link has not brought for this long is out of range, whatever cellular brings.
inline constexpr Duration kOutOfRangeAfter = kCreditLease;

class Allowance {
 public:
  virtual ~Allowance() = default;

  virtual int64_t available(Instant now) const = 0;
  virtual void spend(int64_t bytes) = 0;
  // Keeps so much from all others until then, for a dear message that cheap ones would always get ahead of.
  virtual void save_up(int64_t /*bytes*/, Instant /*until*/) {}
  virtual int64_t spare(Instant now) const { return available(now); }  // what later upkeep will not need

  // `caused_bytes` are those of the downlinks that the message calls for. The network may hold it for any
  // time, so they count against every window, as credit does, until it or a later message has been answered.
  bool try_spend(size_t bytes, size_t caused_bytes, Instant now, int64_t kept = 0) {
    const auto caused = static_cast<int64_t>(caused_bytes);
    if (static_cast<int64_t>(bytes) + caused + kept > available(now)) return false;
    spend(static_cast<int64_t>(bytes));
    if (caused == 0) return true;
    lend(caused);
    awaited_.emplace_back(now, caused);
    awaited_bytes_ += caused;
    // Messages that were lost would otherwise leave nothing with which to find out.
    while (!awaited_.empty() && awaited_bytes_ > awaited_max(now)) settle_oldest();
    return true;
  }
  void note_answered(Instant asked) {
    while (!awaited_.empty() && awaited_.front().first <= asked) settle_oldest();
  }

  // What is lent may be spent at any moment. Once it is settled it counts as spent at that moment, which is
  // never earlier than the truth.
  virtual void lend(int64_t bytes) = 0;
  virtual void settle(int64_t bytes) = 0;

  size_t peers_header_bytes = 0;  // the most that another car in its stream has said that it pays

 protected:
  virtual int64_t awaited_max(Instant now) const = 0;

 private:
  void settle_oldest() {
    settle(awaited_.front().second);
    awaited_bytes_ -= awaited_.front().second;
    awaited_.pop_front();
  }

  std::deque<std::pair<Instant, int64_t>> awaited_;
  int64_t awaited_bytes_ = 0;
};

// A receiver's allowance. All totals only grow, so a notice that is lost, repeated or overtaken does no
// harm.
class Credit final : public Allowance {
 public:
  void renew(uint64_t granted, Instant heard) {
    granted_ = std::max(granted_, static_cast<int64_t>(granted));
    heard_ = std::max(heard_, heard);
  }

  int64_t available(Instant now) const override {
    return now - heard_ < kCreditLease ? granted_ - spent_ - lent_ - returned_ : 0;
  }
  void spend(int64_t bytes) override { spent_ += bytes; }
  void lend(int64_t bytes) override { lent_ += bytes; }
  void settle(int64_t bytes) override {
    lent_ -= bytes;
    spent_ += bytes;
  }
  int64_t spent() const { return spent_; }  // the sender takes the rest to be still held

  // Hands back what it holds beyond `kept`.
  void hand_back(int64_t kept) {
    returned_ += std::max<int64_t>(granted_ - spent_ - lent_ - returned_ - kept, 0);
  }
  Instant lapses_at() const { return heard_ + kCreditLease; }
  int64_t returned() const { return returned_; }

 private:
  int64_t awaited_max(Instant now) const override { return available(now); }

  int64_t granted_ = 0;
  int64_t lent_ = 0;
  int64_t spent_ = 0;
  int64_t returned_ = 0;
  Instant heard_ = kLongAgo;
};

}  // namespace sidelink::car
