#include "relay/attach_paces.h"

namespace sidelink::relay {
namespace {

// Just under the least time between two attaches of one stream.
constexpr Duration kAttachGapMin = 55ms;
constexpr double kAnswersAheadMax = 3;
constexpr Duration kKeptFor = 12s;
constexpr int kForgottenAtOnceMax = 4;

}  // namespace

// Only a newer attach shows that time has passed for the car.
bool AttachPaces::allows_answer(StreamId stream, const wire::Attach& attach, Instant arrived) {
  forget_old(arrived);
  const auto [found, is_new] =
      paces_.try_emplace({stream, attach.car, attach.writer}, Pace{attach.number, arrived});
  if (is_new) order_.emplace_back(arrived + kKeptFor, found->first);
  Pace& pace = found->second;
  pace.last_heard = arrived;
  if (attach.number > pace.number) {
    const double earned =
        to_seconds(arrived - std::exchange(pace.arrived, arrived)) /
        to_seconds((attach.number - std::exchange(pace.number, attach.number)) * kAttachGapMin);
    const bool in_burst = earned < 0.5;
    pace.answers_ahead = std::max(pace.answers_ahead - (in_burst ? 0 : earned), -1.0);
  }
  if (pace.answers_ahead + 1 > kAnswersAheadMax) return false;
  ++pace.answers_ahead;
  return true;
}

void AttachPaces::forget_old(Instant now) {
  for (int left = kForgottenAtOnceMax; left > 0 && !order_.empty() && now >= order_.front().first; --left) {
    const Key key = order_.front().second;
    order_.pop_front();
    if (now - paces_.at(key).last_heard >= kKeptFor)
      paces_.erase(key);
    else
      order_.emplace_back(now + kKeptFor, key);
  }
}

}  // namespace sidelink::relay
