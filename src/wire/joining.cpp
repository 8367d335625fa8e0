#include "wire/joining.h"

#include <cmath>

#include "wire/fields.h"
#include "wire/pose_context.h"
#include "wire/usage.h"

namespace sidelink::wire {
namespace {

constexpr double kPositionUnits = 1e7;  // in a degree: about a centimetre
constexpr double kHeadingUnits = 100;
constexpr double kSpeedUnits = 100;    // in a metre a second
constexpr double kAccuracyUnits = 10;  // in a metre
constexpr uint16_t kNoHeading = 0xffff;

// An offer with no pose has zeros in its place, so that it is never smaller than the join that answers it.
constexpr size_t kPoseBytes = 16;

void put_degrees(ByteWriter& out, double degrees) {
  out.put(static_cast<uint32_t>(std::lround(std::clamp(degrees, -180.0, 180.0) * kPositionUnits)));
}

double get_degrees(ByteReader& in) { return static_cast<int32_t>(in.get<uint32_t>()) / kPositionUnits; }

}  // namespace

void put_pose(ByteWriter& out, const Pose& pose) {
  put_degrees(out, pose.latitude);
  put_degrees(out, pose.longitude);
  const double turns = pose.heading.value_or(0) / 360;
  out.put(pose.heading ? static_cast<uint16_t>(std::lround((turns - std::floor(turns)) * 360 * kHeadingUnits))
                       : kNoHeading);
  out.put(static_cast<uint16_t>(std::lround(pose.speed * kSpeedUnits)));
  out.put(static_cast<uint16_t>((Instant{} - pose.at) / 1ms));
  out.put(static_cast<uint8_t>(std::clamp(std::lround(pose.accuracy * kAccuracyUnits), 1L, 255L)));
  out.put(static_cast<uint8_t>(std::clamp(std::lround(pose.heading_error), 1L, 180L)));
}

Pose get_pose(ByteReader& in) {
  Pose pose{get_degrees(in), get_degrees(in)};
  if (const auto heading = in.get<uint16_t>(); heading != kNoHeading) pose.heading = heading / kHeadingUnits;
  pose.speed = in.get<uint16_t>() / kSpeedUnits;
  pose.at -= in.get<uint16_t>() * 1ms;
  pose.accuracy = in.get<uint8_t>() / kAccuracyUnits;
  pose.heading_error = in.get<uint8_t>();
  return pose;
}

Bytes sign_offer(const Offer& offer, const Identity& identity) {
  Bytes datagram = begin_direct(Kind::kOffer, offer.stream);
  ByteWriter out(datagram);
  out.put(offer.writer);
  out.put(offer.number);
  out.put(offer.codec);
  const bool timed = offer.pose && offer.pose->time;
  put_flags(out, offer.full, offer.pose && !offer.pose->slipped, timed);
  if (offer.pose && (timed || !offer.pose->slipped)) {
    put_pose(out, *offer.pose);
  } else {
    out.put_bytes(std::array<uint8_t, kPoseBytes>{});
  }
  out.put(offer.revocation_version);
  put_credential(out, identity.credential);
  out.put(offer.trouble);
  put_claim(out, offer.claim);
  if (offer.pose && (timed || !offer.pose->slipped)) put_pose_context(out, *offer.pose);
  if (timed) out.put(static_cast<uint32_t>(offer.pose->time->since_midnight / 1ms));
  out.put_bytes(identity.sign(datagram));
  return datagram;
}

std::optional<Offer> parse_offer(ByteView datagram) {
  const std::optional<DirectDatagram> parsed = parse_direct(datagram);
  if (!parsed || parsed->kind != Kind::kOffer) return {};
  ByteReader in(parsed->body);
  Offer offer{parsed->stream, in.get<WriterId>(), in.get<uint32_t>(), in.get<Codec>()};
  bool has_pose = false;
  bool timed = false;
  get_flags(in, offer.full, has_pose, timed);
  Pose pose = get_pose(in);
  offer.revocation_version = in.get<uint32_t>();
  offer.credential = get_credential(in);
  offer.trouble = in.get<SenderTrouble>();
  offer.claim = get_claim(in);
  if (has_pose || timed) pose = get_pose_context(in, pose);
  if (timed) pose.time = {in.get<uint32_t>() * 1ms};
  pose.slipped = !has_pose;
  if (has_pose || timed) offer.pose = pose;
  if (in.remaining() < sizeof(Signature) || raw(offer.codec) >= kCodecNames.size()) return {};
  return offer;
}

bool is_signed(const Offer& offer, ByteView datagram) {
  const Signature signature = ByteReader(datagram.last(sizeof(Signature))).get_array<sizeof(Signature)>();
  return verify(offer.credential, datagram.first(datagram.size() - sizeof(Signature)), signature);
}

Bytes encode(const Join& join) {
  Bytes payload;
  ByteWriter out(payload);
  out.put(join.offer_number);
  put_wall_time(out, join.wall);
  out.put(join.overhead_bytes);
  out.put(join.writer);
  out.put(with_wish(join.withdrawn ? 1 : 0, join.wish));
  return payload;
}

std::optional<Join> parse_join(ByteView payload) {
  ByteReader in(payload);
  Join join{in.get<uint32_t>(), get_wall_time(in), in.get<uint8_t>(), in.get<WriterId>()};
  join.withdrawn = (get_without_wish(in, join.wish) & 1) != 0;
  return in.ok() ? std::optional(join) : std::nullopt;
}

// The timestamp is its own nonce, so one nonce never covers two messages.
Bytes stamp_join(Bytes datagram, const Key& key, Timestamp sent) {
  const size_t start = datagram.size();
  ByteWriter(datagram).put(sent);
  Sealer(key).seal(datagram, start, sizeof(Timestamp), raw(sent));
  return datagram;
}

ByteView handshake_in_join(ByteView body) {
  return body.first(body.size() - std::min(body.size(), kJoinStampBytes));
}

std::optional<Timestamp> open_join_stamp(ByteView body, const Key& key) {
  if (body.size() < kJoinStampBytes) return {};
  const ByteView sealed = body.last(kJoinStampBytes);
  const auto sent = ByteReader(sealed).get<Timestamp>();
  return Sealer(key).open(sealed, sizeof(Timestamp), raw(sent), nullptr) ? std::optional(sent) : std::nullopt;
}

Bytes encode(const Welcome& welcome) {
  Bytes payload;
  ByteWriter out(payload);
  put_flags(out, welcome.full, welcome.repairs, welcome.thin, welcome.thin_and_off);
  out.put(welcome.codec);
  out.put_bytes(welcome.stream_key);
  out.put_bytes(welcome.tag_key);
  put_timing(out, welcome.timing);
  out.put_varint(welcome.credit);
  out.put(welcome.overhead_bytes);
  put_wall_time(out, welcome.wall);
  for (const FrameTag& tag : welcome.tags) out.put_bytes(tag);
  // All this must be shorter than a tag.
  const auto put_share = [&](double share) { out.put(static_cast<uint32_t>(std::min(share, 1.0) * 1e6)); };
  if (welcome.inquiry_share) put_share(*welcome.inquiry_share);
  if (welcome.inquiry_share && welcome.inquiry_terms) {
    put_share(welcome.inquiry_terms->share);
    out.put(static_cast<uint16_t>(std::min<int64_t>(welcome.inquiry_terms->bytes_max, UINT16_MAX)));
  }
  return payload;
}

std::optional<Welcome> parse_welcome(ByteView payload) {
  ByteReader in(payload);
  Welcome welcome;
  get_flags(in, welcome.full, welcome.repairs, welcome.thin, welcome.thin_and_off);
  welcome.codec = in.get<Codec>();
  welcome.stream_key = in.get_array<sizeof(Key)>();
  welcome.tag_key = in.get_array<sizeof(Key)>();
  welcome.timing = get_timing(in);
  welcome.credit = in.get_varint();
  welcome.overhead_bytes = in.get<uint8_t>();
  welcome.wall = get_wall_time(in);
  while (in.remaining() >= kTagBytes && welcome.tags.size() < kWelcomeTagsMax)
    welcome.tags.push_back(in.get_array<kTagBytes>());
  if (!welcome.repairs && in.remaining() >= sizeof(uint32_t))
    welcome.inquiry_share = in.get<uint32_t>() / 1e6;
  if (welcome.inquiry_share && in.remaining() >= sizeof(uint32_t) + sizeof(uint16_t))
    welcome.inquiry_terms = InquiryTerms{in.get<uint32_t>() / 1e6, in.get<uint16_t>()};
  if (!in.ok() || raw(welcome.codec) >= kCodecNames.size()) return {};
  return welcome;
}

}  // namespace sidelink::wire
