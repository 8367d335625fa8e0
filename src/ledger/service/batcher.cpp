#include "ledger/service/batcher.h"

#include <algorithm>

#include "ledger/service/codec.h"

namespace sidelink::ledger {

Result<std::string> Batcher::ask(std::string question, const Send& send, bool writes, size_t bytes_max) {
  Call call{std::move(question), writes};
  std::unique_lock lock(mutex_);
  calls_.push_back(&call);
  call.changed.wait(lock, [&] { return call.outcome || !sending_; });
  if (call.outcome) return std::move(*call.outcome);

  sending_ = true;
  while (!call.outcome) send_some(send, std::min(bytes_max, kQuestionBytesMax), lock);
  sending_ = false;
  if (!calls_.empty()) calls_.front()->changed.notify_all();
  return std::move(*call.outcome);
}

void Batcher::linger(std::unique_lock<std::mutex>& lock) const {
  constexpr Duration kRoundTripGuessed = 30ms;
  constexpr Duration kRoundTripMax = 300ms;
  constexpr Duration kWorthwhile = 10ms;
  constexpr int kPausesInARoundTrip = 32;
  constexpr int kPausesMax = 12;
  const Duration round_trip = std::min(quickest_.value_or(kRoundTripGuessed), kRoundTripMax);
  size_t seen = 0;
  for (int pauses = 0; round_trip >= kWorthwhile && pauses < kPausesMax && calls_.size() > seen; ++pauses) {
    seen = calls_.size();
    lock.unlock();
    pause_for(round_trip / kPausesInARoundTrip);
    lock.lock();
  }
}

void Batcher::send_some(const Send& send, size_t bytes_max, std::unique_lock<std::mutex>& lock) {
  linger(lock);
  std::ranges::stable_partition(calls_, &Call::writes);
  std::vector<std::string_view> questions;
  size_t bytes = 0;
  for (const Call* each : calls_) {
    bytes += kPartOverheadMax + each->question.size();
    if (bytes > bytes_max && !questions.empty()) break;
    questions.emplace_back(each->question);
  }
  lock.unlock();
  const auto began = std::chrono::steady_clock::now();
  std::vector<Result<std::string>> outcomes = send(questions);
  const auto took = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
  lock.lock();
  quickest_ = std::min(took, quickest_.value_or(took));
  for (size_t i = 0; i < std::min(outcomes.size(), questions.size()); ++i, calls_.pop_front()) {
    calls_.front()->outcome = std::move(outcomes[i]);
    calls_.front()->changed.notify_all();
  }
}

size_t Batcher::waiting() const {
  const std::scoped_lock lock(mutex_);
  return calls_.size();
}

}  // namespace sidelink::ledger
