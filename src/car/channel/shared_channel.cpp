#include "car/channel/shared_channel.h"

#include <utility>

namespace sidelink::car {
namespace {

// From a frame's last datagram until it is on a display.
constexpr Duration kShowingTime = 6ms;

// Cars that wait for the same gap spread out over this much of it.
constexpr Duration kGapSpread = 1500us;

// A stream's receivers finish a frame together, so each puts its feedback off by up to this long.
constexpr Duration kFeedbackSpread = 12ms;

// How long an early frame may wait to keep its turn regular, and how much sooner each turn may come than the
// last.
constexpr Duration kSteadyingMax = 5ms;
constexpr Duration kSteadyingLeak = 100us;

// Narrowing for loss must leave a stream this part of its fair share, over about so many frames.
constexpr double kShareUsedMin = 0.8;
constexpr double kShareMemory = 256;

// Both ways are measured by their quickest datagrams, and the usual one takes a little longer.
constexpr Duration kLatencyOverLeast = 150us;
constexpr Duration kLatencyMax = 5ms;

constexpr Duration kFeedbackAirtime = 200us;
constexpr Duration kOffersHeardFor = 2s;

}  // namespace

void SharedChannel::note_offer(CarId car, StreamId stream, const wire::Claim& claim, Instant signed_at,
                               Instant arrived) {
  if (!settings_.shared) return;
  neighbours_.note_offer(car, stream, claim, signed_at, arrived);
  // Only a sender can measure it, and a fleet's radios are much alike.
  if (!latency_measured_ && claim.latency > 0us)
    neighbours_.set_latency((neighbours_.latency() + std::min(claim.latency, kLatencyMax)) / 2);
}

void SharedChannel::note_video(StreamId stream, const wire::TurnMark& mark, Instant arrived) {
  if (!neighbours_.note_video(stream, mark, arrived)) return;
  if (!pieces_.empty()) turn_at_ = kLongAgo;
  if (!queue_.empty() && mark.left == 0us) gap_at_ = kLongAgo;
}

void SharedChannel::overhear(const wire::DirectDatagram& datagram, Instant arrived) {
  if (datagram.kind == wire::Kind::kVideo) return note_video(datagram.stream, datagram.mark, arrived);
  if (datagram.kind == wire::Kind::kNotice &&
      wire::parse_notice(datagram.body).value_or(wire::Notice{}).ended)
    return neighbours_.note_ended(datagram.stream, arrived);
  if (datagram.kind != wire::Kind::kFeedback || datagram.stream == own_.stream() || !has_place() ||
      !settings_.shared)
    return;
  const std::optional<wire::Feedback> feedback = wire::parse_feedback(datagram.body);
  if (!feedback) return;
  for (const wire::Sighting& sighting : feedback->sightings) {
    if (sighting.stream != own_.stream())
      neighbours_.note_sighting(sighting, arrived - kFeedbackAirtime, false);
  }
}

void SharedChannel::note_sightings(std::span<const wire::Sighting> sightings, Instant sent) {
  for (const wire::Sighting& sighting : sightings) {
    if (sighting.stream == own_.stream()) {
      measure_latency(sighting, sent);
    } else if (settings_.shared) {
      neighbours_.note_sighting(sighting, sent, true);
    }
  }
}

// Our turn's start, as a receiver heard it and reports it back, is late by the way there and the way back.
void SharedChannel::measure_latency(const wire::Sighting& own, Instant sent) {
  const Duration round_trip = sent - own.ago - own.mark.elapsed - own_.turn().start;
  if (round_trip < 0us || round_trip > 2 * kLatencyMax) return;
  const Duration error = round_trip / 2 + kLatencyOverLeast - neighbours_.latency();
  neighbours_.set_latency(neighbours_.latency() + std::clamp<Duration>(error, -1ms, 1ms) / 4);
  latency_measured_ = true;
}

void SharedChannel::note_picture(Instant capture, Instant now) {
  own_.note_capture(capture);
  place_.review(own_.need(), now);
}

wire::Claim SharedChannel::claim(Instant now) const {
  return {place_.standing(), now - place_.since(), own_.need(), neighbours_.bits_on_air(now),
          latency_measured_ ? neighbours_.latency() : 0us};
}

std::optional<double> SharedChannel::fair_bytes_per_s(Instant now) const {
  return own_.bytes_per_s_at(place_.fair_load(own_.need(), now));
}

bool SharedChannel::may_narrow_further(Instant now) const {
  return share_used_ > kShareUsedMin || !is_crowded(now);
}

SenderTrouble SharedChannel::trouble() const {
  if (place_.standing() == wire::Standing::kWaiting) return SenderTrouble::kChannelFull;
  return place_.standing() == wire::Standing::kYielding ? SenderTrouble::kYielding : SenderTrouble::kNone;
}

Instant SharedChannel::start_for(const SourceFrame& frame, Instant ready, Instant now) const {
  const Duration length = own_.expected_length(frame);
  // A frame that has to go while others are on the air takes longer than its length.
  const Instant latest = frame.capture + kFrameDeadline - kShowingTime - length * 3 / 2;
  return choose_start({own_.stream(), ready, latest, length, own_.period(), own_.turn()}, neighbours_.all(),
                      std::max(ready, now));
}

// Others expect a turn one period after the last. So if the camera or the encoder is uneven, a frame that is
// early counts as ready only when a late one would be.
Instant SharedChannel::steadied(Instant ready) const {
  const Instant usual = own_.turn().ready + own_.period() - kSteadyingLeak;
  return usual - ready < kSteadyingMax && is_crowded(ready) ? std::max(ready, usual) : ready;
}

bool SharedChannel::hold(const SourceFrame& piece, uint8_t index, Instant now) {
  Instant ready = now;
  if (pieces_.empty()) {
    if (index == 0) ready_ = kNever;
    if (index > 0 || !settings_.turns || !has_place() || neighbours_.all().empty()) return false;
    ready = steadied(now);
    turn_at_ = start_for(piece, ready, now);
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
    ready_ = std::min(first.ready, now);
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

bool SharedChannel::in_late_turn(Instant capture) const { return waited_ && own_.turn().end > capture; }

void SharedChannel::mark_video(std::span<Bytes> datagrams, Instant now) {
  const Instant start_before = own_.turn().start;
  const bool frame_ended = own_.mark(datagrams, std::min(ready_, now), now);
  if (own_.turn().start != start_before) {
    waited_ = std::exchange(ready_, kNever) != kNever;
    place_.note_used(own_.stream(), now);
  }
  if (!frame_ended || !own_.need().narrows()) return;
  const double fair_bytes =
      fair_bytes_per_s(now).value_or(own_.full_bytes_per_s()) * to_seconds(own_.period());
  share_used_ += (std::min(own_.frame_bytes() / fair_bytes, 1.0) - share_used_) / kShareMemory;
}

Duration SharedChannel::draw(Duration most) {
  return Duration(jitter_.next() % static_cast<uint64_t>(most.count() + 1));
}

Instant SharedChannel::gap_within(Instant now, Instant latest) {
  const Gap gap = find_gap(neighbours_.all(), own_.turn(), own_.period(), now, latest);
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
  gap_at_ = !settings_.turns || now < own_.turn().end ? now : gap_within(now, std::max(now, queue_.latest()));
  if (gap_at_ > now) return;
  queue_.release(datagrams);
  gap_at_ = kNever;
}

Instant SharedChannel::frame_due(StreamId stream, Instant now) const {
  return settings_.turns && is_crowded(now) ? end_if_held_up(stream, neighbours_.all(), now) : kLongAgo;
}

bool SharedChannel::could_collide(Duration spacing, Instant now) const {
  return settings_.turns && settings_.shared &&
         (Airtime(settings_.rate_mbps).shows_access(spacing) || is_crowded(now));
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
          has_place() ? own_.turn().start - own_.turn().ready : 0us,
          queue_.dropped()};
}

}  // namespace sidelink::car
