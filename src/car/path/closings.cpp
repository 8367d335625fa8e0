#include "car/path/closings.h"

namespace sidelink::car {
namespace {

constexpr Duration kClosingGap = 600ms;
constexpr Duration kClosingLife = 2s;
constexpr size_t kClosingTries = 3;
constexpr size_t kClosingBodyBytes = 24;  // two or three entries
constexpr Duration kDetachedGap = 100ms;

}  // namespace

size_t Closings::try_bytes() const {
  return context_.billed_up(kClosingBodyBytes) + context_.billed_down(wire::kReplyBytesMax);
}

void Closings::begin(StreamId stream, Purse& purse, Instant now) {
  // Repairs and requests leave a purse more than this, so only a search for a relay can have used it up.
  const int64_t fund = std::min(static_cast<int64_t>(kClosingTries * try_bytes()), purse.available(now));
  if (fund <= 0) return;
  purse.spend(fund);
  closings_.push_back({stream, static_cast<size_t>(fund), now, now + kClosingLife});
}

void Closings::end(StreamId stream) {
  std::erase_if(closings_, [&](const Closing& closing) { return closing.stream == stream; });
}

Instant Closings::tick(bool attached, Instant now) {
  std::erase_if(closings_, [&](const Closing& closing) { return now >= closing.expires; });
  Instant next = kNever;
  for (Closing& closing : closings_) {
    if (now >= closing.due) {
      closing.due = now + (attached ? kClosingGap : kDetachedGap);
      if (attached) send(closing, now);
    }
    next = std::min({next, closing.due, closing.expires});
  }
  return next;
}

void Closings::send(Closing& closing, Instant now) {
  const size_t reply_bytes = context_.billed_down(wire::kReplyBytesMax);
  for (size_t entries_max = 4; entries_max > 0; --entries_max) {
    wire::Heartbeat heartbeat{.closing = true};
    const Bytes body = heartbeats_.encode(closing.stream, heartbeat, entries_max, now);
    const size_t cost = context_.billed_up(body.size()) + reply_bytes;
    if (cost > closing.bytes_left) continue;
    closing.bytes_left -= cost;
    return heartbeats_.send(closing.stream, heartbeat, body, now);
  }
}

}  // namespace sidelink::car
