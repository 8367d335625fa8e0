#include "car/receiving/request_router.h"

#include <cmath>

namespace sidelink::car {
namespace {

// Enough copies are sent that all are lost only this often. A request is likelier than most datagrams to meet
// a fade, so there are two at the least.
constexpr double kRequestLossMax = 0.02;
constexpr int kCopiesMin = 2;

// The most copies of a request for one packet. A request for N packets is less likely to be granted, so it
// gets an Nth as many.
constexpr int kCopiesMax = 40;

// Half the copies go at once, and half the rest after each pause. The first pause outlasts most fades, and
// each is twice the last, in case an outage ends in time.
constexpr Duration kCopyGap = 1500us;

// A link on which nothing of so many packets has come is dead, and more than a few copies are only noise.
constexpr int kDeadPackets = 30;
constexpr int kCopiesDead = kCopiesMax / 5;
static_assert(kCopiesMin < kCopiesDead && kCopiesMax <= 64, "the pauses double, so six batches at most");

// A fade can take a short frame whole, so outside a burst a link is silent only once so many packets have
// failed to come.
constexpr int kSilentPackets = 6;

// A link reorders heavily if more than this share of its packets is overtaken.
constexpr double kOvertakenOften = 0.08;

bool is_open_ended(const wire::Request& request) { return request.whole || request.rest; }

// A request that only repeats the last, has doubts, or is large, is less likely to rescue a frame.
bool is_lesser(const wire::Request& request, const wire::Request& last) {
  constexpr size_t kCheapPacketsMax = 2;
  return (request.frame == last.frame && request.packets == last.packets && last.doubtful.empty()) ||
         is_open_ended(request) || !request.doubtful.empty() || request.packets.size() > kCheapPacketsMax;
}

}  // namespace

void RequestRouter::note_fresh_loss() {
  copies_sent_ = batches_sent_ = 0;
  losses_unresent_ = std::min(losses_unresent_ + 1, kLossesUnresentMax);
}

int RequestRouter::copies_least() const { return detector_.overtaken_share() > kOvertakenOften ? 2 : 1; }

int RequestRouter::copies_needed() const {
  const double copies = std::log(kRequestLossMax) / std::log(std::clamp(detector_.loss_now(), 0.01, 0.99));
  return std::clamp(static_cast<int>(std::ceil(copies)), kCopiesMin, kCopiesMax);
}

int RequestRouter::take_burst_news() {
  const bool in_burst = detector_.loss_now() > 0;
  return in_burst == std::exchange(in_burst_told_, in_burst) ? 0 : copies_needed();
}

// A burst's channel is crowded, so only a frame that is cheap or would prevent a freeze gets many.
int RequestRouter::copies(const wire::Feedback& request, const Heard& sender, Instant now) const {
  const wire::Request& newest = request.requests.back();
  const int unnamed = frame_clock_.count() - (newest.whole ? 0 : newest.packets.back() + 1);
  const int packets = std::max(
      1, static_cast<int>(newest.packets.size()) + (is_open_ended(newest) ? std::max(unnamed, 0) : 0));
  const bool dead =
      (now - sender.last_direct) * frame_clock_.count() > kDeadPackets * frame_clock_.interval();
  const bool urgent = request.since_shown > kFreeze - 3 * kFrameDeadline && !sender.large_refused;
  const int most = dead     ? std::max(1, kCopiesDead / packets)
                   : urgent ? kCopiesMax
                            : std::max(kCopiesMin, kCopiesMax / packets);
  return std::min(copies_needed(), most);
}

int RequestRouter::take_copies(const wire::Feedback& request, const Heard& sender, Instant now) {
  const int all = copies(request, sender, now);
  const int copies_now = std::max((all - copies_sent_ + 1) / 2, copies_sent_ == 0 ? copies_least() : 1);
  copies_sent_ += copies_now;
  if (copies_sent_ < all) {
    repeat_at_ = now + kCopyGap * (1 << batches_sent_++);
  } else if (is_open_ended(request.requests.back()) && frame_clock_.count() > 1 &&
             now - sender.last_direct < kFreeze) {
    repeat_at_ = now + 3 * kCopyGap;  // a young outage may end in time
  } else if (expects_resend() || (context_.policy().direct_resend && copies_sent_ <= all)) {
    repeat_at_ = now + kResendWait + kCopyGap / 3;
  }
  return copies_now;
}

bool RequestRouter::keep_for_gap(const wire::Feedback& request, Instant now) {
  SharedChannel& channel = context_.channel;
  if (!channel.is_crowded(now)) return false;
  const wire::Request& newest = request.requests.back();
  if (wait_.is_begun() ||
      !channel.admits(is_lesser(newest, kept_) ? Sort::kLesserRequest : Sort::kRequest, ration_, now))
    return true;
  kept_ = newest;
  wait_.begin(now, channel.request_wait_max(now));
  return true;
}

bool RequestRouter::worth_cellular(const wire::Feedback& request, const Heard& sender, Instant now) const {
  const bool last_resort = request.since_shown > kFreezeNear && frame_clock_.count() == 1;
  if (sender.large_refused && request.requests.back().whole && !last_resort) return false;
  if (!context_.policy().request_copy || sender.is_deaf) return true;
  const Duration silence = now - sender.last_direct;
  if (silence <= frame_clock_.interval() * 3 / 4) return false;
  const double loss = detector_.loss_now();
  if (loss == 0) return silence * frame_clock_.count() > kSilentPackets * frame_clock_.interval();
  return std::pow(loss, copies(request, sender, now)) > kRequestLossMax;
}

}  // namespace sidelink::car
