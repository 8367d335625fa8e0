#include "wire/direct.h"

#include "wire/fields.h"
#include "wire/seal.h"

namespace sidelink::wire {
namespace {

constexpr Duration kClockUnit = 10us;
static_assert(kSharedErrorMax < UINT8_MAX * kClockUnit);
constexpr Duration kDecodeTimeUnit = 200us;
constexpr Duration kSpacingUnit = 100us;
constexpr Duration kRoundTripUnit = 200us;
constexpr Duration kDirectSpacingUnit = 20us;
constexpr Duration kSinceShownUnit = 8ms;

bool names_receiver(Kind kind) {
  return kind == Kind::kJoin || kind == Kind::kWelcome || kind == Kind::kFeedback || kind == Kind::kNotice ||
         kind == Kind::kRecords;
}

void put_span(ByteWriter& out, Duration span, Duration unit) {
  out.put(static_cast<uint8_t>(std::clamp<int64_t>((span + unit - 1us) / unit, 0, UINT8_MAX)));
}

// Reads a field, and notes where it lies.
template <WireScalar T>
T get_private(ByteReader& in, PrivateFields& from_end) {
  from_end.push_back({in.remaining(), sizeof(T)});
  return in.get<T>();
}

Request get_request(ByteReader& in) {
  Request request{.frame = in.get<FrameNumber>()};
  bool has_doubtful = false;
  get_flags(in, has_doubtful, request.rest);
  request.packets = get_indexes(in, kPacketsMax);
  request.whole = request.packets.empty();
  if (has_doubtful) request.doubtful = get_indexes(in, kPacketsMax);
  if (!std::ranges::includes(request.packets, request.doubtful) || (request.whole && request.rest))
    in.reject();
  return request;
}

void put_requests(ByteWriter& out, const Feedback& feedback) {
  out.put(feedback.rescues);
  put_span(out, feedback.decode_time, kDecodeTimeUnit);
  put_span(out, feedback.since_shown, kSinceShownUnit);
  out.put(static_cast<uint8_t>(feedback.requests.size()));
  for (const Request& request : feedback.requests) {
    out.put(request.frame);
    put_flags(out, !request.doubtful.empty(), request.rest);
    put_indexes(out, request.packets);
    if (!request.doubtful.empty()) put_indexes(out, request.doubtful);
  }
}

Feedback::Delivered get_delivered(ByteReader& in, PrivateFields& from_end) {
  bool repair = false;
  get_flags(in, repair);
  return {repair, in.get<uint16_t>(), get_private<Timestamp>(in, from_end), in.get<uint8_t>() * kSpacingUnit};
}

void put_delivered(ByteWriter& out, const Feedback::Delivered& delivered) {
  put_flags(out, delivered.repair);
  out.put(delivered.number);
  out.put(delivered.arrived);
  put_span(out, delivered.spacing, kSpacingUnit);
}

std::optional<Feedback::Resends> parse_resends(ByteView rest, PrivateFields& from_end) {
  ByteReader in(rest);
  Feedback::Resends resends;
  bool has_helper = false;
  bool has_tag = false;
  get_flags(in, resends.helps, has_helper, has_tag);
  resends.round_trip = in.get<uint8_t>() * kRoundTripUnit;
  resends.spacing = in.get<uint8_t>() * kDirectSpacingUnit;
  resends.misses = in.get<uint8_t>();
  if (has_helper) resends.helper = get_private<CarId>(in, from_end);
  if (has_tag)
    for (uint8_t& byte : resends.tag.emplace()) byte = in.get<uint8_t>();
  return in.ok() ? std::optional(resends) : std::nullopt;
}

void put_resends(ByteWriter& out, const Feedback::Resends& resends) {
  put_flags(out, resends.helps, resends.helper != CarId{}, resends.tag.has_value());
  put_span(out, resends.round_trip, kRoundTripUnit);
  put_span(out, resends.spacing, kDirectSpacingUnit);
  out.put(resends.misses);
  if (resends.helper != CarId{}) out.put(resends.helper);
  if (resends.tag) out.put_bytes(*resends.tag);
}

// Bytes after the known fields are ignored, so that a later release can add some.
ByteReader read_sealed(ByteView sealed) {
  return ByteReader(sealed.first(sealed.size() - std::min(sealed.size(), kTagBytes)));
}

// The newest frame needs no bit, so that one is cleared by a receiver that complains.
void put_decoded(ByteWriter& out, const Feedback::Decoded& decoded) {
  out.put(decoded.newest);
  out.put<uint32_t>((decoded.mask & ~1U) | (decoded.complains ? 0 : 1));
}

Feedback::Decoded get_decoded(ByteReader& in) {
  const auto newest = in.get<FrameNumber>();
  const auto mask = in.get<uint32_t>();
  return {newest, mask | 1, (mask & 1) == 0};
}

std::optional<Feedback> get_feedback(ByteView sealed, PrivateFields& from_end) {
  ByteReader in = read_sealed(sealed);
  Feedback feedback{.counter = in.get<uint32_t>()};
  bool has_decoded = false;
  bool has_requests = false;
  bool has_delivered = false;
  get_flags(in, feedback.leaving, feedback.key_wanted, feedback.unreachable, feedback.searching,
            feedback.notice_wanted, has_decoded, has_requests, has_delivered);
  feedback.sent = get_private<Timestamp>(in, from_end);
  feedback.spent = in.get_varint();
  feedback.returned = in.get_varint();
  feedback.burst_loss = in.get<uint8_t>() / double{UINT8_MAX};
  feedback.site = get_private<SiteId>(in, from_end);
  feedback.repaired = in.get<uint16_t>();
  if (has_decoded) feedback.decoded = get_decoded(in);
  if (has_delivered) feedback.delivered = get_delivered(in, from_end);
  if (has_requests) {
    feedback.rescues = in.get<uint8_t>();
    feedback.decode_time = in.get<uint8_t>() * kDecodeTimeUnit;
    feedback.since_shown = in.get<uint8_t>() * kSinceShownUnit;
    const auto count = in.get<uint8_t>();
    if (count > kRequestsMax) return {};
    for (int i = 0; i < count; ++i) feedback.requests.push_back(get_request(in));
  }
  if (in.remaining() > 0) feedback.trouble = static_cast<ViewTrouble>(get_without_wish(in, feedback.wish));
  if (in.remaining() > 0) feedback.sightings = get_sightings(in);
  if (in.remaining() > 0) feedback.clock_gain = in.get<uint8_t>() * kClockUnit;
  if (in.remaining() > 0) feedback.resends = parse_resends(in.get_rest(), from_end);
  if (!in.ok()) return {};
  return feedback;
}

}  // namespace

std::optional<DirectDatagram> parse_direct(ByteView datagram) {
  const std::optional<Kind> kind = kind_of(datagram);
  if (!kind || !is_direct(*kind)) return {};
  ByteReader in(datagram.subspan(1));
  DirectDatagram parsed{.kind = *kind, .stream = in.get<StreamId>()};
  if (names_receiver(*kind)) parsed.receiver = in.get<CarId>();
  if (*kind == Kind::kVideo) parsed.mark = get_turn_mark(in);
  if (!in.ok()) return {};
  parsed.header = datagram.first(datagram.size() - in.remaining());
  parsed.body = in.get_rest();
  return parsed;
}

Bytes begin_direct(Kind kind, StreamId stream, CarId receiver) {
  Bytes bytes;
  bytes.reserve(kind == Kind::kVideo ? kDatagramBytesMax : 96);
  ByteWriter out(bytes);
  out.put(first_byte(kind));
  out.put(stream);
  if (names_receiver(kind)) out.put(receiver);
  if (kind == Kind::kVideo) put_turn_mark(out, {});
  return bytes;
}

void set_turn_mark(Bytes& video, const TurnMark& mark) {
  thread_local Bytes bytes;  // kept, since every packet of video is marked
  bytes.clear();
  ByteWriter out(bytes);
  put_turn_mark(out, mark);
  std::ranges::copy(bytes, video.begin() + 1 + sizeof(StreamId));
}

std::optional<Feedback> parse_feedback(ByteView sealed) {
  PrivateFields unused;
  return get_feedback(sealed, unused);
}

PrivateFields private_fields(ByteView datagram) {
  constexpr size_t kNoticeOpenBytes = 5;  // its counter and its flags
  const std::optional<DirectDatagram> parsed = parse_direct(datagram);
  if (!parsed || parsed->body.size() < kNoticeOpenBytes + kTagBytes) return {};
  PrivateFields fields;
  const size_t before_tag = parsed->body.size() - kTagBytes;
  if (parsed->kind == Kind::kNotice)
    fields.push_back({before_tag - kNoticeOpenBytes, before_tag - kNoticeOpenBytes});
  else if (!get_feedback(parsed->body, fields))
    return {};
  fields.push_back({before_tag + sizeof(CarId), sizeof(CarId)});
  for (Field& field : fields) field.size = std::min(field.size, field.at);  // if the resends are cut short
  for (Field& field : fields) field.at = datagram.size() - kTagBytes - field.at;
  return fields;
}

bool is_request(ByteView datagram) {
  const auto direct = kind_of(datagram) == Kind::kFeedback ? parse_direct(datagram) : std::nullopt;
  return direct && !parse_feedback(direct->body).value_or(Feedback{}).requests.empty();
}

void put_feedback(ByteWriter& out, const Feedback& feedback) {
  out.put(feedback.counter);
  put_flags(out, feedback.leaving, feedback.key_wanted, feedback.unreachable, feedback.searching,
            feedback.notice_wanted, feedback.decoded.has_value(), !feedback.requests.empty(),
            feedback.delivered.has_value());
  out.put(feedback.sent);
  out.put_varint(feedback.spent);
  out.put_varint(feedback.returned);
  out.put(static_cast<uint8_t>(std::clamp(feedback.burst_loss, 0.0, 1.0) * UINT8_MAX));
  out.put(feedback.site);
  out.put(feedback.repaired);
  if (feedback.decoded) put_decoded(out, *feedback.decoded);
  if (feedback.delivered) put_delivered(out, *feedback.delivered);
  if (!feedback.requests.empty()) put_requests(out, feedback);
  const bool gains = feedback.clock_gain > 0us || feedback.resends;
  if (gains || feedback.trouble != ViewTrouble::kNone || feedback.wish != Wish::kOrdinary ||
      !feedback.sightings.empty())
    out.put(with_wish(raw(feedback.trouble), feedback.wish));
  if (gains || !feedback.sightings.empty()) put_sightings(out, feedback.sightings);
  if (gains) put_span(out, feedback.clock_gain, kClockUnit);
  if (feedback.resends) put_resends(out, *feedback.resends);
}

std::optional<Notice> parse_notice(ByteView sealed) {
  ByteReader in = read_sealed(sealed);
  Notice notice{.counter = in.get<uint32_t>()};
  bool has_timing = false;
  bool has_summons = false;
  bool second = false;
  bool third = false;
  bool has_key = false;
  get_flags(in, has_summons, notice.ended, notice.large_refused, has_timing, notice.rejoin, second, third,
            has_key);
  const size_t key_bytes = has_key ? sizeof(Key) : 0;
  notice.receivers = third ? 3 : second ? 2 : 1;
  notice.credit = in.get_varint();
  notice.site = in.get<SiteId>();
  if (has_summons) notice.summons = in.get<uint8_t>();
  if (has_timing) notice.timing = get_timing(in);
  if (in.remaining() > key_bytes) notice.trouble = in.get<SenderTrouble>();
  if (in.remaining() > key_bytes) notice.refusal = in.get<MissCause>();
  if (in.remaining() > key_bytes) notice.sent = in.get<Timestamp>();
  if (notice.sent && in.remaining() > key_bytes)
    notice.shared_time = {*notice.sent, in.get<Timestamp>(), in.get<uint8_t>() * kClockUnit};
  if (!in.ok() || in.remaining() < key_bytes) return {};
  if (has_key) notice.key = ByteReader(sealed.last(key_bytes + kTagBytes)).get_array<sizeof(Key)>();
  return notice;
}

void put_notice(ByteWriter& out, const Notice& notice) {
  out.put(notice.counter);
  put_flags(out, notice.summons.has_value(), notice.ended, notice.large_refused, notice.timing.has_value(),
            notice.rejoin, notice.receivers > 1, notice.receivers > 2, notice.key.has_value());
  out.put_varint(notice.credit);
  out.put(notice.site);
  if (notice.summons) out.put(*notice.summons);
  if (notice.timing) put_timing(out, *notice.timing);
  const std::optional<Timestamp> sent = notice.shared_time ? notice.shared_time->own : notice.sent;
  const bool has_refusal = notice.refusal != MissCause::kNone || sent;
  if (has_refusal || notice.trouble != SenderTrouble::kNone) out.put(notice.trouble);
  if (has_refusal) out.put(notice.refusal);
  if (sent) out.put(*sent);
  if (notice.shared_time) {
    out.put(notice.shared_time->wall);
    put_span(out, notice.shared_time->error, kClockUnit);
  }
  if (notice.key) out.put_bytes(*notice.key);
}

Notice::Timing get_timing(ByteReader& in) {
  return {{in.get<Timestamp>(), in.get<Timestamp>()}, in.get<FrameNumber>(), in.get<Timestamp>()};
}

void put_timing(ByteWriter& out, const Notice::Timing& timing) {
  out.put(timing.clock.sent);
  out.put(timing.clock.arrived);
  out.put(timing.newest);
  out.put(timing.capture);
}

}  // namespace sidelink::wire
