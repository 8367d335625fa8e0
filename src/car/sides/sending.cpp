#include "car/sides/sending.h"

#include <cmath>
#include <utility>

#include "car/sides/parts.h"

namespace sidelink::car {

// A frame that waited for its first receiver goes out later than it was given.
void Outbound::count_stream_bytes(Instant now) {
  const uint64_t sent = parts.context.counters[Counter::kStreamBytes];
  if (sender && sent > stream_bytes_counted) {
    if (sender->receiver_count() > 0) parts.note_serving(sender->stream(), sender->path().status(now));
    parts.usage.count_video(sender->stream(), {.stream_bytes = sent - stream_bytes_counted});
  }
  stream_bytes_counted = sent;
}

// Viewers count the picture before each frame at half rate. They cannot tell how many more the car's limit
// took.
void Outbound::count_skipped(const SourceFrame& frame) {
  const Duration gap = frame.capture - std::exchange(newest_capture, frame.capture);
  const SharedChannel& channel = parts.context.channel;
  if (!parts.context.policy().channel.station_share || !sender || !sender->begun() || gap > kCaptureGapMax)
    return;
  const double pictures = to_ms(gap) / to_ms(channel.period()) * (channel.halved() ? 2 : 1);
  const int64_t skipped = std::llround(pictures) - (frame.coverage.cause == Narrowing::kHalfRate ? 2 : 1);
  if (skipped <= 0) return;
  const uint64_t missed = static_cast<uint64_t>(skipped) * sender->receiver_count();
  parts.usage.count_video(sender->stream(), {.due = missed, .missed_full_channel = missed});
}

void Outbound::end_stream(Instant now) {
  if (!sender) return;
  sender->end(now);
  softening_paid_until = sender->ration().paid_until();
  sender.reset();
}

Sender& Outbound::open_stream() {
  if (!sender) sender.emplace(parts.context, parts.link, *source).ration().go_on_from(softening_paid_until);
  return *sender;
}

// A stream that has had to give up its place on the channel ends, and the next one waits.
void Outbound::note_picture(Instant capture, Instant now) {
  if (sender && sender->begun() && sender->continues(capture)) parts.context.channel.note_going_on(capture);
  parts.context.channel.note_picture(capture, now);
  if (sender && sender->begun() && parts.context.channel.standing() == wire::Standing::kWaiting)
    end_stream(now);
}

void Outbound::send_piece(const SourceFrame& piece, uint8_t index, Instant now) {
  if (index == 0) note_picture(piece.capture, now);
  if (index == 0 && sender && !(sender->continues(piece.capture) && sender->follows(piece.number)))
    end_stream(now);
  parts.usage.advance(now);
  open_stream().send_piece(piece, index, now);
  count_stream_bytes(now);
  // No timer wakes a thin sender.
  if (sender->path().thin()) parts.tick_depositor(now);
}

// Sends the pieces that were held back for their turn on the channel, once it has come.
void Outbound::send_held_pieces(Instant now, bool at_once) {
  while (const std::optional<SharedChannel::Piece> held = parts.context.channel.take_piece(now, at_once))
    parts.through_channel(now, [&] { send_piece(held->frame, held->index, now); });
}

void SendingSide::start_streaming(const SourceInfo& source) {
  parts_.membership.follow_settings(parts_.ticked_at);
  parts_.outbound.source = source;
  parts_.membership.declare_source();
}

void SendingSide::stop_streaming(Instant now) {
  parts_.outbound.send_held_pieces(now, true);
  parts_.outbound.source.reset();
  if (!parts_.outbound.sender) return;
  parts_.outbound.sender->stop();
  if (now >= parts_.outbound.sender->ends_at()) parts_.outbound.end_stream(now);
}

void SendingSide::set_radio_queue(size_t bytes) { parts_.context.radio_queue_bytes = bytes; }

void SendingSide::set_channel_busy(double share, Instant now) { parts_.context.air.note_reading(share, now); }

void SendingSide::keep_to_limit(Instant now) {
  parts_.context.channel.keep_to_limit(parts_.context.output.direct, now);
}

void SendingSide::note_sent(Instant now) {
  parts_.context.resends_sent_at = std::min(parts_.context.resends_sent_at, now);
  if (parts_.outbound.sender) parts_.outbound.sender->note_sent(now);
}

void SendingSide::note_unaired(size_t video_bytes, bool dead, Instant now) {
  parts_.outbound.radio_dead_since = dead ? std::min(parts_.outbound.radio_dead_since, now) : kNever;
  if (!parts_.outbound.sender || !parts_.outbound.sender->begun()) return;
  parts_.outbound.sender->note_unaired(video_bytes, dead);
  if (dead && now - parts_.outbound.radio_dead_since > kCaptureGapMax) parts_.outbound.end_stream(now);
}

void SendingSide::note_waiting_video(size_t bytes, Instant now) {
  if (!parts_.outbound.sender) return;
  parts_.through_channel(now, [&] { parts_.outbound.sender->note_waiting_video(bytes, now); });
  parts_.outbound.count_stream_bytes(now);
}

ReferenceState SendingSide::references(Instant capture) {
  if (parts_.context.channel.in_late_turn(capture)) parts_.context.radio_queue_bytes = 0;
  std::optional<Sender>& sender = parts_.outbound.sender;
  if (sender && sender->continues(capture)) {
    ReferenceState state = sender->references(capture);
    state.newest += parts_.outbound.first_number;
    return state;
  }
  // A stream's first picture has its full size, and must not be held against the last stream's share.
  parts_.context.channel.note_asked(0);
  return {};
}

Duration SendingSide::radio_wait() const {
  const std::optional<Slots>& slots = parts_.context.policy().channel.slots;
  return slots ? slots->window : 0us;
}

bool SendingSide::key_wanted(Instant now) const {
  const std::optional<Sender>& sender = parts_.outbound.sender;
  return receiver_count() > 0 && (!sender->continues(now) || sender->key_wanted(now));
}

Result<> SendingSide::send_frame(const SourceFrame& given, Instant now) {
  Outbound& outbound = parts_.outbound;
  const Result<uint8_t> index = outbound.piece_order.admit(given, outbound.source.has_value(), now);
  if (!index) return fail(index.error());
  if (*index == 0 && std::exchange(outbound.renumbers, false)) outbound.first_number = given.number;
  std::optional<SourceFrame> renumbered;
  if (outbound.first_number != 0) {
    renumbered.emplace(given).number -= outbound.first_number;
    if (given.reference) renumbered->reference = *given.reference - outbound.first_number;
  }
  const SourceFrame& frame = renumbered ? *renumbered : given;

  SharedChannel& channel = parts_.context.channel;
  channel.note_piece(frame);
  if (*index == 0) parts_.outbound.count_skipped(frame);
  if (watched() && !channel.has_airtime_for(frame, *index, now)) return {};
  if ((watched() || channel.holds_pieces()) && channel.hold(frame, *index, now)) return {};
  parts_.through_channel(now, [&] { parts_.outbound.send_piece(frame, *index, now); });
  return {};
}

bool SendingSide::watched() const {
  return parts_.outbound.sender && (parts_.outbound.sender->begun() || parts_.outbound.sender->watched());
}

void SendingSide::skip_frame(Instant now) {
  if (!parts_.outbound.source) return;
  parts_.outbound.send_held_pieces(now, true);
  parts_.outbound.note_picture(now, now);
  parts_.through_channel(now, [&] { parts_.outbound.open_stream().skip_frame(now); });
}

std::optional<StreamId> SendingSide::own_stream() const {
  return parts_.outbound.sender ? std::optional(parts_.outbound.sender->stream()) : std::nullopt;
}

size_t SendingSide::receiver_count() const {
  return parts_.outbound.sender ? parts_.outbound.sender->receiver_count() : 0;
}

ChannelStatus SendingSide::channel(Instant now) const {
  ChannelStatus status = parts_.context.channel.status(now);
  status.load = parts_.context.air.load();
  status.load_is_read = parts_.context.air.has_readings(now);
  return status;
}

bool SendingSide::below_floor() const {
  return parts_.outbound.sender && parts_.outbound.sender->below_floor();
}

}  // namespace sidelink::car
