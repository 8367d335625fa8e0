#include "wire/attach.h"

#include <openssl/crypto.h>

#include "wire/fields.h"

namespace sidelink::wire {
namespace {

ByteView without_tag(ByteView datagram) { return datagram.first(datagram.size() - kTagBytes); }

}  // namespace

std::optional<Attach> parse_attach(ByteView body) {
  ByteReader in(body);
  Attach attach{in.get<CarId>(), in.get<WriterId>(), static_cast<uint32_t>(in.get_varint()),
                static_cast<uint32_t>(in.get_varint())};
  bool has_credential = false;
  bool has_count = false;
  bool has_tariff = false;
  bool has_counts = false;
  get_flags(in, has_credential, has_count, has_tariff, has_counts, attach.receipt_wanted);
  if (has_credential) attach.credential = get_credential(in);
  if (has_count) attach.counted_up = get_total(in);
  if (has_tariff) attach.tariff = get_tariff(in);
  if (has_counts) {
    attach.counts = get_usage_report(in, {}).entries;
    attach.deposit = in.get_bytes(in.get_varint());
  }
  if (!in.ok()) return {};
  return attach;
}

void put_attach(ByteWriter& out, const Attach& attach) {
  out.put(attach.car);
  out.put(attach.writer);
  out.put_varint(attach.number);
  out.put_varint(attach.revocation_version);
  const bool has_counts = !attach.counts.empty() || !attach.deposit.empty();
  put_flags(out, attach.credential.has_value(), attach.counted_up > 0, attach.tariff.has_value(), has_counts,
            attach.receipt_wanted);
  if (attach.credential) put_credential(out, *attach.credential);
  if (attach.counted_up > 0) out.put_varint(attach.counted_up);
  if (attach.tariff) put_tariff(out, *attach.tariff);
  if (!has_counts) return;
  put_usage_report(out, {.entries = attach.counts}, {});
  out.put_varint(attach.deposit.size());
  out.put_bytes(attach.deposit);
}

std::optional<PairSecret> PairSecret::agree(const ExchangeKeys& ours, const PublicKey& theirs) {
  const std::optional<SecretKey> shared = ours.agree(theirs);
  if (!shared) return {};
  return PairSecret(hmac(sha256(bytes_of("sidelink attach 3")), *shared));
}

Bytes PairSecret::write_attach(StreamId stream, Day day, SiteId site, const Attach& attach) const {
  Bytes datagram = begin_cellular({.kind = Kind::kAttach, .stream = stream, .site = site, .day = day});
  ByteWriter out(datagram);
  put_attach(out, attach);
  const Digest tag = hmac(secret_, datagram);
  out.put_bytes(ByteView(tag).first(kTagBytes));
  return datagram;
}

bool PairSecret::sealed_attach(ByteView datagram) const {
  const Digest tag = hmac(secret_, without_tag(datagram));
  return CRYPTO_memcmp(tag.data(), datagram.last(kTagBytes).data(), kTagBytes) == 0;
}

// An attach and its answer begin with different bytes, so no attach's tag gives away a session's keys.
SessionKeys PairSecret::car_keys(uint64_t name, ByteView answer_without_tag) const {
  Bytes material(answer_without_tag.begin(), answer_without_tag.end());
  ByteWriter(material).put(name);
  const auto [up, down] = hkdf(secret_, material);
  return {shortened(up), shortened(down)};
}

Channel PairSecret::write_attached(uint64_t name, const Reply& reply, Bytes& out) const {
  ByteWriter writer(out);
  put_message(writer, {reply});
  const SessionKeys keys = car_keys(name, out);
  Channel channel({.send = keys.receive, .receive = keys.send});
  channel.seal(out);
  return channel;
}

std::optional<Channel> PairSecret::read_attached(uint64_t name, ByteView datagram) const {
  Channel channel(car_keys(name, without_tag(datagram)));
  if (!channel.open(datagram, 0)) return {};
  return channel;
}

// The material begins with a byte that no attach begins with, so no attach's tag gives away a seat's key.
Key PairSecret::seat_key(Kind kind, const SeatName& seat, uint64_t salt) const {
  Bytes material;
  ByteWriter out(material);
  out.put(first_byte(kind));
  out.put(seat.stream);
  out.put(seat.sender);
  out.put(seat.writer);
  out.put(salt);
  return shortened(hmac(secret_, material));
}

Key PairSecret::probe_key(const SeatName& seat) const { return seat_key(Kind::kProbeUp, seat, 0); }

Key PairSecret::downlink_key(const SeatName& seat, uint64_t salt) const {
  return seat_key(Kind::kAnswerDown, seat, salt);
}

}  // namespace sidelink::wire
