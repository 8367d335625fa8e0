#include "car/channel/gap_queue.h"

#include <algorithm>
#include <utility>

namespace sidelink::car {
namespace {

using wire::Kind;

// A request, and the resend that answers it, are in a race with the frame's deadline.
constexpr Duration kUrgentWaitMax = 3ms;

// Between one car's requests on average, for each stream on the air. All together take about a tenth of the
// time.
constexpr Duration kRequestGap = 8ms;
constexpr double kRequestsSaved = 4;

constexpr size_t kHeldMax = 64;

}  // namespace

bool GapQueue::may_request(size_t streams, Instant now) {
  const Duration gap = kRequestGap * static_cast<int64_t>(streams);
  const Instant paid_until = std::max(requests_paid_until_, now) + gap;
  if (paid_until - now > kRequestsSaved * gap) return false;
  requests_paid_until_ = paid_until;
  return true;
}

bool GapQueue::keep(const Bytes& datagram, size_t streams, Instant now) {
  const wire::DirectDatagram parsed = wire::parse_direct(datagram).value();
  // A join and its welcome bound the two cars' clocks, so a wait would cost every later frame as much.
  if (parsed.kind == Kind::kVideo || parsed.kind == Kind::kJoin || parsed.kind == Kind::kWelcome ||
      held_.size() == kHeldMax)
    return false;
  const bool request =
      parsed.kind == Kind::kFeedback && !wire::parse_feedback(parsed.body).value().requests.empty();
  // Feedback, a notice and an offer each restate all that the last one said.
  const bool restates = parsed.kind != Kind::kResend && parsed.kind != Kind::kRecords;
  const auto earlier = std::ranges::find_if(held_, [&](const Held& each) {
    const ByteView same = restates ? parsed.header : ByteView(datagram);
    return each.request == request && each.datagram.size() >= same.size() &&
           std::equal(same.begin(), same.end(), each.datagram.begin());
  });
  if (earlier != held_.end()) {
    earlier->datagram = datagram;
  } else if (request && !may_request(streams, now)) {
    ++requests_dropped_;
  } else {
    const bool urgent = request || parsed.kind == Kind::kResend;
    held_.push_back({datagram, request, now + (urgent ? kUrgentWaitMax : kRoutineWaitMax)});
  }
  return true;
}

Instant GapQueue::latest() const { return std::ranges::min_element(held_, {}, &Held::latest)->latest; }

void GapQueue::release(std::vector<Bytes>& datagrams) {
  for (Held& each : std::exchange(held_, {})) datagrams.push_back(std::move(each.datagram));
}

}  // namespace sidelink::car
