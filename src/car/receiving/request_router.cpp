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

constexpr size_t kRoundTripsKept = 15;
constexpr double kSlowOverMedian = 1.15;

// Between requests while resends come. The gaps grow, up to fourfold, once a ration pays for fewer packets a
// second.
constexpr Duration kRepeatGap = 2ms;
constexpr Duration kRepeatGapInBurst = 700us;
constexpr double kPlentyPerS = 300;
constexpr int kFirstCopiesMax = 8;
constexpr size_t kRequestBytes = 80;

constexpr int kCheapPacketsMax = 2;
constexpr Duration kLongShotGap = 1s;

// A receiver is overdue for a rescue after so many cheap misses, outside bursts that take this share.
constexpr int kOverdueMisses = 7;
constexpr double kHeavyLoss = 0.5;

bool is_open_ended(const wire::Request& request) { return request.whole || request.rest; }

// A request that only repeats the last, has doubts, or is large, is less likely to rescue a frame.
bool is_lesser(const wire::Request& request, const wire::Request& last) {
  return (request.frame == last.frame && request.packets == last.packets && last.doubtful.empty()) ||
         is_open_ended(request) || !request.doubtful.empty() ||
         std::ssize(request.packets) > kCheapPacketsMax;
}

}  // namespace

void RequestRouter::note_fresh_loss(const wire::Feedback& request) {
  copies_sent_ = batches_sent_ = 0;
  // A heavy burst may have taken the resends.
  if (detector_.loss_now() >= kHeavyLoss) return;
  losses_unresent_ = std::min(losses_unresent_ + 1, kLossesUnresentMax);
  const FrameNumber frame = request.requests.back().frame;
  if (packets_in(request) <= kCheapPacketsMax && std::exchange(missed_, frame) != frame)
    cheap_misses_ = std::min(cheap_misses_ + 1, kOverdueMisses);
}

bool RequestRouter::spares_air(Instant now) const {
  const AirGauge& air = context_.air;
  if (context_.policy().direct_resend && air.is_nearly_full()) return true;
  return !context_.channel.is_crowded(now) && air.is_busy(now) && !expects_resend();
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

int RequestRouter::packets_in(const wire::Feedback& request) const {
  const wire::Request& newest = request.requests.back();
  const int unnamed = frame_clock_.count() - (newest.whole ? 0 : newest.packets.back() + 1);
  return std::max(
      1, static_cast<int>(newest.packets.size()) + (is_open_ended(newest) ? std::max(unnamed, 0) : 0));
}

bool RequestRouter::is_dead(const Heard& sender, Instant now) const {
  return (now - sender.last_direct) * frame_clock_.count() > kDeadPackets * frame_clock_.interval();
}

// A burst's channel is crowded, so only a frame that is cheap or would prevent a freeze gets many. On a
// channel that is nearly full, copies cost more frames than they save.
int RequestRouter::copies(const wire::Feedback& request, const Heard& sender, Instant now) const {
  if (spares_air(now) && !context_.channel.is_crowded(now)) return 1;
  const int packets = packets_in(request);
  const bool dead = is_dead(sender, now);
  const bool urgent = request.since_shown > kFreeze - 3 * kFrameDeadline && !sender.large_refused;
  const int most = dead     ? std::max(1, kCopiesDead / packets)
                   : urgent ? kCopiesMax
                            : std::max(kCopiesMin, kCopiesMax / packets);
  return std::min(copies_needed(), most);
}

// Some notices wait behind a frame, so this goes by the median.
void RequestRouter::note_round_trip(Duration took) {
  if (round_trips_.size() == kRoundTripsKept) round_trips_.pop_front();
  round_trips_.push_back(std::clamp<Duration>(took, 0us, kFrameDeadline));
  std::vector sorted(round_trips_.begin(), round_trips_.end());
  std::ranges::sort(sorted);
  round_trip_ = from_ms(to_ms(sorted[sorted.size() / 2]) * kSlowOverMedian);
}

// While resends come, a request is repeated until its frame is whole or too late. A round cannot begin until
// one gets through, so they are closer the more are lost, and the less air each takes.
std::optional<int> RequestRouter::take_round(const wire::Feedback& request, const Heard& sender,
                                             Instant now) {
  if (!expects_resend() || (is_dead(sender, now) && !sender.helped)) return {};
  const double loss = sender.helped ? 0 : std::min(detector_.loss_now(), 0.95);
  const bool contends = context_.policy().channel.slots || detector_.could_collide(now);
  const int copies =
      copies_sent_ > 0 || contends || loss == 0 ? 1 : std::min(copies_needed() / 2, kFirstCopiesMax);
  // A burst leaves a fifth of the savings to fades.
  if (!context_.air.take(rounds_ration_, copies, kRequestBytes, loss > 0 ? 0.8 : 1, now)) return {};
  copies_sent_ += copies;
  double gap_ms = to_ms(loss > 0 ? kRepeatGapInBurst : kRepeatGap) *
                  std::clamp(kPlentyPerS / context_.air.packets_per_s(), 1.0, 4.0);
  // Where a request can collide with the copies that it asks for, it leaves them time.
  if (contends)
    gap_ms = to_ms(round_trip_ + packets_in(request) * detector_.spacing() +
                   (context_.channel.is_crowded(now) ? kUrgentWaitMax / 2 : kRepeatGap));
  repeat_at_ = now + from_ms(gap_ms * std::sqrt(1 - loss));
  return copies;
}

int RequestRouter::take_copies(const wire::Feedback& request, const Heard& sender, Instant now) {
  const std::optional<int> for_round = take_round(request, sender, now);
  in_rounds_ = for_round.has_value();
  if (for_round) return *for_round;
  const int all = copies(request, sender, now);
  const int copies_now = std::max((all - copies_sent_ + 1) / 2, copies_sent_ == 0 ? copies_least() : 1);
  copies_sent_ += copies_now;
  if (copies_sent_ < all) {
    repeat_at_ = now + kCopyGap * (1 << batches_sent_++);
  } else if (is_open_ended(request.requests.back()) && frame_clock_.count() > 1 &&
             now - sender.last_direct < kFreeze) {
    repeat_at_ = now + 3 * kCopyGap;  // a young outage may end in time
  }
  return copies_now;
}

// Doubts, repeats and large requests can use up the usual ration, and the sender then never hears of the
// frames that it could rescue. So an overdue receiver has another, for one cheap request in each frame.
bool RequestRouter::admits_as_overdue(const wire::Feedback& request, Instant now) {
  const wire::Request& newest = request.requests.back();
  if (cheap_misses_ < kOverdueMisses || packets_in(request) > kCheapPacketsMax || !newest.doubtful.empty() ||
      admitted_overdue_ == newest.frame || !context_.channel.admits(Sort::kRequest, overdue_ration_, now))
    return false;
  admitted_overdue_ = newest.frame;
  return true;
}

// In slots there are no gaps, and any request can destroy a block that nothing has announced. So it must have
// a fair chance of a rescue. Now and then another goes, which tells the sender of damage and of a slow relay.
bool RequestRouter::admits(const wire::Feedback& request, bool timely, Instant now) {
  const wire::Request& newest = request.requests.back();
  const std::optional<Slots>& slots = context_.policy().channel.slots;
  if (!slots)
    return context_.channel.admits(is_lesser(newest, kept_) ? Sort::kLesserRequest : Sort::kRequest, ration_,
                                   now);
  // A block also holds parts of a packet on each side.
  const auto block_packets = static_cast<int>(slots->block_bytes / wire::kDatagramBytesMax) + 2;
  const int packets = packets_in(request);
  const bool promising =
      packets <= kCheapPacketsMax ||
      (packets <= block_packets && timely && newest.doubtful.empty() && newest.frame != kept_.frame);
  if (!promising) {
    if (!newest.doubtful.empty() || now - long_shot_at_ < kLongShotGap) return false;
    long_shot_at_ = now;
  }
  const bool lesser = packets > kCheapPacketsMax || newest.frame == kept_.frame;
  return context_.channel.admits(lesser ? Sort::kLesserRequest : Sort::kRequest, ration_, now);
}

bool RequestRouter::keep_for_gap(const wire::Feedback& request, bool timely, Instant now) {
  SharedChannel& channel = context_.channel;
  if (!channel.is_crowded(now)) return false;
  const bool paid = std::exchange(in_rounds_, false);
  if (wait_.is_begun() || !(paid || admits_as_overdue(request, now) || admits(request, timely, now)))
    return true;
  kept_ = request.requests.back();
  wait_.begin(now, channel.request_wait_max(now));
  return true;
}

bool RequestRouter::worth_cellular(const wire::Feedback& request, const Heard& sender, Instant now) const {
  if (sender.helped) return false;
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
