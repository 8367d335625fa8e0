#include "car/receiving/request_router.h"

#include <cmath>

namespace sidelink::car {
namespace {

constexpr double kLossLeast = 0.14;  // a request is likelier than most datagrams to meet a fade
constexpr double kRequestLossMax = 0.02;
constexpr double kOvertakenOften = 0.08;
constexpr size_t kSmallPacketsMax = 8;
constexpr int kCopiesFew = 2;
constexpr int kCopiesMax = 5;
constexpr int kCopiesUrgent = 24;
constexpr Duration kUrgentAfter = 350ms;
constexpr Duration kCopyGapFade = 1500us;  // most fades are over by then
constexpr Duration kCopyGapOutage = 3500us;
constexpr Duration kOutageShort = 600ms;
constexpr size_t kSilentPackets = 7;  // fades are shorter
constexpr Duration kCopyGapBurst = 400us;
constexpr Duration kRepeatGap = 7500us;  // by when a resend on the direct link has come or been lost

}  // namespace

void RequestRouter::note_fresh_loss() {
  repeats_ = 0;
  losses_unresent_ = std::min(losses_unresent_ + 1, kLossesUnresentMax);
}

int RequestRouter::copies_least() const { return detector_.overtaken_share() > kOvertakenOften ? 2 : 1; }

int RequestRouter::copies_needed() const {
  const double loss = std::clamp(detector_.loss_now(), kLossLeast, 0.95);
  return static_cast<int>(std::ceil(std::log(kRequestLossMax) / std::log(loss)));
}

int RequestRouter::take_burst_news() {
  const bool in_burst = detector_.loss_now() > 0;
  if (in_burst == std::exchange(in_burst_told_, in_burst)) return 0;
  return std::min(copies_needed(), kCopiesUrgent);
}

// Enough copies that one is very likely to get through. But a burst's frames are dear and its channel is
// crowded, so only a frame that is cheap or would prevent a freeze gets many; and on a dead link copies are
// only noise.
int RequestRouter::take_copies(const wire::Feedback& request, const Heard& sender, Instant now) {
  const bool in_burst = detector_.loss_now() > kLossLeast;
  const int needed = copies_needed();
  const bool dead = now - sender.last_direct > 2 * frame_clock_.interval();
  const bool outage_long = now - sender.last_direct >= kOutageShort;
  const bool young_outage = now - sender.last_direct > frame_clock_.interval() && !outage_long;
  const wire::Request& newest = request.requests.back();
  const bool small = expects_resend() || (!newest.whole && newest.packets.size() <= kSmallPacketsMax);
  const bool urgent = request.since_shown > kUrgentAfter && !sender.holding;
  const int copies_max = in_burst && frames_small() ? (outage_long ? 1 : kCopiesUrgent)
                         : dead                     ? 1
                         : urgent                   ? kCopiesUrgent
                         : small                    ? kCopiesMax
                                                    : kCopiesFew;
  const int copies = std::min(needed, copies_max);
  const int least = repeats_ == 0 ? copies_least() : 1;
  const int copies_now = (copies + 2) / 3;
  repeats_ += copies_now;
  if (repeats_ < copies) {
    repeat_at_ = now + (in_burst ? kCopyGapBurst : kCopyGapFade);
  } else if (repeats_ < kCopiesMax && missing_at_end(newest) > 0 && (!in_burst || young_outage)) {
    repeat_at_ = now + kCopyGapOutage;  // what took the frame's end may still be on, and may stop in time
  } else if (expects_resend() || (context_.policy().direct_resend && repeats_ <= copies)) {
    repeat_at_ = now + kRepeatGap;
  }
  return std::max(copies_now, least);
}

// Packets in a row, up to the frame's last.
size_t RequestRouter::missing_at_end(const wire::Request& request) const {
  if (request.whole) return wire::kPacketsMax;
  const size_t count = assembler_.find(request.frame)->count;
  size_t missing = 0;
  for (auto index = request.packets.rbegin();
       index != request.packets.rend() && *index + missing + 1 == count; ++index)
    ++missing;
  return missing;
}

bool RequestRouter::worth_cellular(const wire::Feedback& request, const Heard& sender, Instant now) const {
  // Between frames of one packet, silence is the rule.
  if (context_.policy().request_copy && detector_.loss_now() > 0 && frames_small())
    return !sender.holding && copies_needed() > kCopiesUrgent;
  const bool silent =
      now - sender.last_direct > frame_clock_.interval() * 3 / 4 ||
      (detector_.loss_now() == 0 && missing_at_end(request.requests.back()) >= kSilentPackets);
  return !(sender.holding && request.requests.back().whole) && (silent || !context_.policy().request_copy);
}

}  // namespace sidelink::car
