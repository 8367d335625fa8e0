#include "wire/veil.h"

#include <sodium.h>

#include "wire/direct.h"

namespace sidelink::wire {
namespace {

using Span = std::span<uint8_t>;

// The label takes the 16 bits of a stream's id that are 0 on the direct link: the chain, and the masked day.
constexpr size_t kLabelAt = 1;
constexpr size_t kHeadBytes = 1 + sizeof(StreamId);
constexpr int kChainShift = 15;

template <WireScalar T>
void overwrite(Span bytes, T value) {
  for (size_t i = 0; i < sizeof value; ++i)
    bytes[i] = static_cast<uint8_t>(value >> 8 * (sizeof value - 1 - i));
}

bool can_be_veiled(ByteView datagram) {
  const std::optional<Kind> kind = kind_of(datagram);
  return kind && is_direct(*kind) && datagram.size() >= kHeadBytes;
}

// Adds ChaCha20's stream, under a key made of both of those.
void mask(Span bytes, const Key& key, ByteView nonce) {
  std::array<uint8_t, crypto_stream_chacha20_KEYBYTES> whole{};
  std::ranges::copy(nonce, std::ranges::copy(key, whole.begin()).out);
  constexpr std::array<uint8_t, crypto_stream_chacha20_NONCEBYTES> kZero{};
  if (!bytes.empty())
    crypto_stream_chacha20_xor(bytes.data(), bytes.data(), bytes.size(), kZero.data(), whole.data());
}

// Three Feistel rounds make a cipher whose block is the whole body, so it needs no nonce.
void scramble(Span body, const Key& key, bool on) {
  const Span tail = body.last(std::min(sizeof(Key), body.size() / 2));
  const Span rest = body.first(body.size() - tail.size());
  const auto key_of_round = [&](uint8_t round) { return keyed_hash(key, {&round, 1}); };
  const auto add_hash = [&](uint8_t round) {
    std::ranges::transform(tail, keyed_hash(key_of_round(round), rest), tail.begin(), std::bit_xor());
  };
  add_hash(on ? 1 : 3);
  mask(rest, key_of_round(2), tail);
  add_hash(on ? 3 : 1);
}

// The tag that ends the datagram is the nonce.
void mask_fields(Span datagram, std::span<const Field> fields, const Key& key) {
  std::array<uint8_t, kDatagramBytesMax> stream;  // NOLINT(*-member-init): only as much as is needed
  size_t needed = 0;
  for (const Field& field : fields) needed += field.size;
  std::fill_n(stream.begin(), needed, 0);
  mask(Span(stream).first(needed), key, datagram.last(kTagBytes));
  for (const uint8_t* next = stream.data(); const Field& field : fields) {
    for (uint8_t& byte : datagram.subspan(field.at, field.size)) byte ^= *next++;
  }
}

// The sender's clock would tell how long its computer has been up. Differences within a stream stay true.
void shift_capture(Span datagram, size_t at, uint32_t by) {
  if (datagram.size() < at + sizeof(Timestamp)) return;
  overwrite(datagram.subspan(at), ByteReader(datagram.subspan(at)).get<uint32_t>() + by);
}

// The label must be 0.
void transform(Span datagram, const Key& of_day, bool on) {
  const Kind kind = kind_of(datagram).value();
  const Key key = keyed_hash(of_day, datagram.first(kHeadBytes));
  if (kind == Kind::kVideo || kind == Kind::kResend) {
    const auto shift = ByteReader(key).get<uint32_t>();
    if (const std::optional<DirectDatagram> parsed = parse_direct(datagram))
      shift_capture(datagram, parsed->header.size() + kCaptureAt, on ? shift : 0 - shift);
  } else if (kind == Kind::kFeedback || kind == Kind::kNotice) {
    if (const PrivateFields fields = private_fields(datagram); !fields.empty())
      mask_fields(datagram, fields, key);
  } else {
    scramble(datagram.subspan(kHeadBytes), key, on);
  }
}

}  // namespace

Veil::Veil(RadioKeys keys)
    : keys_(std::move(keys)), ready_{Ready{keys_.chains[0].key_of(0)}, Ready{keys_.chains[1].key_of(0)}} {}

const Key& Veil::key_of(uint8_t chain, RadioDay day) {
  Ready& ready = ready_.at(chain);
  if (std::exchange(ready.day, day) != day) ready.of_day = keys_.chains.at(chain).key_of(day);
  return ready.of_day;
}

// It follows from the head and the last bytes, as they are on the air but for the label.
uint16_t Veil::day_mask(uint8_t chain, ByteView datagram) const {
  std::array<uint8_t, kHeadBytes + kTagBytes> ends{};
  std::ranges::copy(datagram.last(std::min(kTagBytes, datagram.size())),
                    std::ranges::copy(datagram.first(kHeadBytes), ends.begin()).out);
  return ByteReader(keyed_hash(ready_.at(chain).first, ends)).get<uint16_t>() & kRadioDayMax;
}

void Veil::put_on(Span datagram, uint8_t chain, WallTime wall) {
  if (!can_be_veiled(datagram)) return;
  const RadioDay day = std::min(radio_day(wall), keys_.chains.at(chain).last_day());
  transform(datagram, key_of(chain, day), true);
  overwrite(datagram.subspan(kLabelAt),
            static_cast<uint16_t>(chain << kChainShift | (day ^ day_mask(chain, datagram))));
}

std::optional<uint8_t> Veil::chain_of_offer(ByteView datagram) {
  if (kind_of(datagram) != Kind::kOffer || datagram.size() < kHeadBytes) return {};
  return ByteReader(datagram.subspan(kLabelAt)).get<uint16_t>() >> kChainShift;
}

void Veil::lift(Span datagram) {
  if (!can_be_veiled(datagram)) return;
  const auto label = ByteReader(datagram.subspan(kLabelAt)).get<uint16_t>();
  overwrite(datagram.subspan(kLabelAt), uint16_t{0});
  const auto chain = static_cast<uint8_t>(label >> kChainShift);
  const RadioDay day = (label & kRadioDayMax) ^ day_mask(chain, datagram);
  if (day <= keys_.chains.at(chain).last_day()) transform(datagram, key_of(chain, day), false);
}

}  // namespace sidelink::wire
