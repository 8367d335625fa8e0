#include "car/channel/shared_channel.h"

#include <utility>

namespace sidelink::car {
namespace {

// What a stream's feedback, notices and offers take of the channel, with its part of what waiting streams
// send.
constexpr double kUpkeepLoad = 0.012;

// From a frame's last datagram until it is on a display.
constexpr Duration kShowingTime = 6ms;

// Cars that wait for the same gap spread out over this much of it.
constexpr Duration kGapSpread = 1500us;

constexpr Duration kFeedbackSpread = 12ms;
constexpr Duration kSteadyingMax = 5ms;
constexpr Duration kSteadyingLeak = 100us;
constexpr double kShareUsedMin = 0.75;
constexpr int kShareMemory = 256;  // frames

constexpr double kPeriodMemory = 256;  // frames
constexpr Duration kOffersHeardFor = 2s;

bool is_video(const Bytes& datagram) { return wire::kind_of(datagram) == wire::Kind::kVideo; }

}  // namespace

void SharedChannel::note_offer(CarId car, StreamId stream, const wire::Claim& claim, Instant signed_at,
                               Instant arrived) {
  if (settings_.shared) neighbours_.note_offer(car, stream, claim, signed_at, arrived);
}

void SharedChannel::note_video(StreamId stream, const wire::TurnMark& mark, Instant arrived) {
  if (!neighbours_.note_video(stream, mark, arrived)) return;
  if (!pieces_.empty()) turn_at_ = kLongAgo;
  if (!queue_.empty() && mark.left == 0us) gap_at_ = kLongAgo;
}

void SharedChannel::overhear(const wire::DirectDatagram& datagram, Instant arrived) {
  if (datagram.kind == wire::Kind::kVideo) return note_video(datagram.stream, datagram.mark, arrived);
  if (datagram.kind != wire::Kind::kFeedback || datagram.stream == stream_ || !has_place() ||
      !settings_.shared)
    return;
  const std::optional<wire::Feedback> feedback = wire::parse_feedback(datagram.body);
  if (!feedback) return;
  for (const wire::Sighting& sighting : feedback->sightings) {
    if (sighting.stream != stream_) neighbours_.note_sighting(sighting, arrived - 200us, false);
  }
}

void SharedChannel::note_sightings(std::span<const wire::Sighting> sightings, Instant sent) {
  for (const wire::Sighting& sighting : sightings) {
    if (settings_.shared && sighting.stream != stream_) neighbours_.note_sighting(sighting, sent, true);
  }
}

void SharedChannel::set_source(double full_bytes_per_s, bool narrows) {
  full_bytes_per_s_ = full_bytes_per_s;
  narrows_ = narrows && full_bytes_per_s > 0 && settings_.shared;
}

void SharedChannel::note_picture(Instant capture, Instant now) {
  const Duration interval = capture - std::exchange(last_capture_, capture);
  if (interval > 0us && interval <= kCaptureGapMax) {
    // One dropped picture must not pass for a new rate, but a few in a row do.
    const bool odd = std::chrono::abs(interval - period_) > period_ / 4;
    periods_seen_ = odd ? std::floor(periods_seen_ / 16) : std::min(periods_seen_ + 1, kPeriodMemory);
    if (!odd || periods_seen_ == 0)
      period_ += std::chrono::round<Duration>((interval - period_) / std::max(periods_seen_, 1.0));
  }
  place_.review(need(), now);
}

double SharedChannel::load_of(double frame_bytes) const {
  return to_seconds(airtime_.of_frame(frame_bytes)) / to_seconds(period_) + kUpkeepLoad;
}

wire::Need SharedChannel::need() const {
  const double most = load_of(full_bytes_per_s_ > 0 ? full_bytes_per_s_ * to_seconds(period_) : frame_bytes_);
  return {narrows_ ? std::min(load_of(kSmallestFrameBytes), most) : most, most, period_};
}

std::optional<double> SharedChannel::fair_bytes_per_s(Instant now) const {
  if (!narrows_) return {};
  const wire::Need own = need();
  const double load = place_.fair_load(own, now);
  if (load >= own.load_most) return {};
  return airtime_.frame_bytes_in(std::chrono::round<Duration>((load - kUpkeepLoad) * period_)) /
         to_seconds(period_);
}

bool SharedChannel::may_narrow_further(Instant now) const {
  return share_used_ > kShareUsedMin || !is_crowded(now);
}

SenderTrouble SharedChannel::trouble() const {
  if (place_.standing() == wire::Standing::kWaiting) return SenderTrouble::kChannelFull;
  return place_.standing() == wire::Standing::kYielding ? SenderTrouble::kYielding : SenderTrouble::kNone;
}

Instant SharedChannel::start_for(const SourceFrame& frame, Instant ready, Instant now) const {
  const Duration length =
      frame.more ? usual_length_ : airtime_.of_frame(static_cast<double>(frame.bytes.size()));
  const WaitingFrame waiting{stream_, ready,   frame.capture + kFrameDeadline - kShowingTime - length,
                             length,  period_, turn_};
  return settings_.ring ? choose_start_in_ring(waiting, neighbours_.all(), now)
                        : choose_start(waiting, neighbours_.all(), now);
}

// Others expect a turn one period after the last. So if the camera or the encoder is uneven, a frame that is
// early counts as ready only when a late one would be.
Instant SharedChannel::steadied(Instant ready) const {
  const Instant usual = turn_.ready + period_ - kSteadyingLeak;
  return usual - ready < kSteadyingMax && is_crowded(ready) ? std::max(ready, usual) : ready;
}

bool SharedChannel::hold(const SourceFrame& piece, uint8_t index, Instant now) {
  Instant ready = now;
  if (pieces_.empty()) {
    if (index > 0 || !settings_.turns || !has_place() || neighbours_.all().empty()) return false;
    ready = steadied(now);
    turn_at_ = ready > now ? ready : start_for(piece, now, now);
    if (turn_at_ <= now) {
      turn_at_ = kNever;
      return false;
    }
  }
  pieces_.push_back({piece, index, ready});
  return true;
}

std::optional<SharedChannel::Piece> SharedChannel::take_piece(Instant now, bool at_once) {
  if (pieces_.empty() || (now < turn_at_ && !at_once)) return {};
  if (const Piece& first = pieces_.front(); first.index == 0) {
    turn_at_ = at_once ? now : start_for(first.frame, first.ready, now);
    if (turn_at_ > now) return {};
    ready_ = first.ready;
  }
  Piece piece = std::move(pieces_.front());
  pieces_.pop_front();
  if (pieces_.empty()) turn_at_ = kNever;
  return piece;
}

void SharedChannel::drop_pieces() {
  pieces_.clear();
  turn_at_ = kNever;
}

bool SharedChannel::in_late_turn(Instant capture) const { return waited_ && turn_.end > capture; }

void SharedChannel::mark_video(std::span<Bytes> datagrams, Instant now) {
  Duration left{};
  for (const Bytes& datagram : datagrams)
    left += is_video(datagram) ? airtime_.of_datagram(datagram.size()) : 0us;
  for (Bytes& datagram : datagrams) {
    if (!is_video(datagram)) continue;
    const wire::DirectDatagram video = *wire::parse_direct(datagram);
    const wire::PacketHeader header = *wire::parse_packet(video.body);
    if (header.index == 0) {
      const Instant start = std::clamp(turn_.end, now, now + period_);
      waited_ = ready_ != kNever;
      turn_ = {std::min(std::exchange(ready_, kNever), now), start, start};
      turn_bytes_ = 0;
      stream_ = video.stream;
      place_.note_used(stream_, now);
    }
    const Duration airtime = airtime_.of_datagram(datagram.size());
    left -= airtime;
    turn_bytes_ += video.body.size();
    turn_.end = std::max(turn_.end, now) + airtime;
    turn_.length = turn_.end - turn_.start;
    const Duration expected = header.more ? std::max(left + airtime, usual_length_ - turn_.length) : left;
    wire::set_turn_mark(datagram, {turn_.start - turn_.ready, turn_.length, expected});
    if (!header.is_last()) continue;
    usual_length_ += (turn_.length - usual_length_) / 2;
    frame_bytes_ += (static_cast<double>(turn_bytes_) - frame_bytes_) / 32;
    if (!narrows_) continue;
    const double fair_bytes = fair_bytes_per_s(now).value_or(full_bytes_per_s_) * to_seconds(period_);
    share_used_ +=
        (std::min(static_cast<double>(turn_bytes_) / fair_bytes, 1.0) - share_used_) / kShareMemory;
  }
}

Duration SharedChannel::draw(Duration most) {
  return Duration(jitter_.next() % static_cast<uint64_t>(most.count() + 1));
}

Instant SharedChannel::gap_within(Instant now, Instant latest) {
  const Gap gap = find_gap(neighbours_.all(), turn_, period_, now, latest);
  if (gap.from == now) return now;
  const Duration spread = std::min({gap.until - gap.from, kGapSpread, latest - gap.from});
  return gap.from + draw(spread);
}

Instant SharedChannel::next_gap(Instant now) {
  if (!settings_.turns) return now;
  const Duration spread = is_crowded(now) ? kFeedbackSpread : 0us;
  return gap_within(now + draw(spread), now + kRoutineWaitMax);
}

void SharedChannel::pass(std::vector<Bytes>& datagrams, size_t first, Instant now) {
  if (first == datagrams.size() && now < gap_at_) return;
  mark_video(std::span(datagrams).subspan(first), now);
  if (const size_t streams = streams_on_air(now); streams > 1) {
    const auto kept =
        std::remove_if(datagrams.begin() + static_cast<std::ptrdiff_t>(first), datagrams.end(),
                       [&](const Bytes& datagram) { return queue_.keep(datagram, streams, now); });
    datagrams.erase(kept, datagrams.end());
  }
  if (queue_.empty()) return;
  // What follows our own frame into the radio's queue is part of its turn.
  gap_at_ = !settings_.turns || now < turn_.end ? now : gap_within(now, std::max(now, queue_.latest()));
  if (gap_at_ > now) return;
  queue_.release(datagrams);
  gap_at_ = kNever;
}

Instant SharedChannel::frame_due(StreamId stream, Instant now) const {
  return settings_.turns && is_crowded(now) ? end_if_held_up(stream, neighbours_.all(), now) : kLongAgo;
}

// Each count divides the next, so a stream's receivers acknowledge the same frames even if they hear
// different numbers of streams. The encoder can refer only to a frame that all of them have acknowledged.
uint32_t SharedChannel::frames_per_feedback(Instant now) const {
  const size_t streams = streams_on_air(now);
  return streams <= 1 ? 1 : streams <= 3 ? 3 : 6;
}

bool SharedChannel::hears_offers(Instant now) const {
  return std::ranges::any_of(neighbours_.all(),
                             [&](const Neighbour& each) { return now - each.offered_at < kOffersHeardFor; });
}

ChannelStatus SharedChannel::status(Instant now) const {
  const auto waiting =
      std::ranges::count_if(neighbours_.all(), [&](const Neighbour& each) { return each.waits(now); });
  return {place_.standing(),
          streams_on_air(now),
          static_cast<size_t>(waiting) + (place_.standing() == wire::Standing::kWaiting ? 1 : 0),
          has_place() ? fair_bytes_per_s(now) : std::nullopt,
          has_place() ? turn_.start - turn_.ready : 0us,
          queue_.dropped()};
}

}  // namespace sidelink::car
