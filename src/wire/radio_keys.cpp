#include "wire/radio_keys.h"

#include <sodium.h>

#include "base/result.h"
#include "wire/seal.h"

namespace sidelink::wire {
namespace {

constexpr std::chrono::sys_days kFirstDay{std::chrono::year{2020} / 1 / 1};
constexpr int kMarkGap = 128;  // days, so a chain takes 4 kB at most and a key under 2 microseconds

static_assert(sizeof(RadioGrant) == RadioKeys::kPackedBytes + kTagBytes);

Key days_before(Key key, int days) {
  for (; days > 0; --days) key = keyed_hash(key, {});
  return key;
}

Key key_from(std::string_view label, ByteView material) {
  return ByteReader(sha256(bytes_of(label), material)).get_array<sizeof(Key)>();
}

RadioKeys of_seed(ByteView seed) {
  const KeyChain chain(key_from("sidelink radio chain 1", seed), kRadioDayMax);
  return {{chain, chain}};
}

// The signature differs with every credential, so no key seals two grants.
std::optional<Sealer> sealer_for(const Credential& car, const ExchangeKeys& own, const PublicKey& peer) {
  const std::optional<SecretKey> shared = own.agree(peer);
  if (!shared) return {};
  return Sealer(key_from("sidelink radio grant 1", hmac(*shared, car.signature)));
}

}  // namespace

Key keyed_hash(const Key& key, ByteView data) {
  Key hash{};
  crypto_shorthash_siphashx24(hash.data(), data.empty() ? key.data() : data.data(), data.size(), key.data());
  return hash;
}

RadioDay radio_day(WallTime time) {
  const auto days = (std::chrono::floor<std::chrono::days>(time) - kFirstDay).count();
  return static_cast<RadioDay>(std::clamp<int64_t>(days, 0, kRadioDayMax));
}

RadioDay last_radio_day(const Credential& credential) { return radio_day(credential.expiry + kExpiryGrace); }

KeyChain::KeyChain(const Key& last_key, RadioDay last_day) : last_day_(last_day) {
  std::vector<Key> marks(last_day / kMarkGap + 1, last_key);
  for (size_t i = 1; i < marks.size(); ++i) marks[i] = days_before(marks[i - 1], kMarkGap);
  marks_ = std::make_shared<const std::vector<Key>>(std::move(marks));
}

Key KeyChain::key_of(RadioDay day) const {
  SIDELINK_ASSERT(day <= last_day_);
  const int back = last_day_ - day;
  return days_before((*marks_)[back / kMarkGap], back % kMarkGap);
}

RadioKeys RadioKeys::of_city(const FleetKey& root) { return of_seed(root.key); }

RadioKeys RadioKeys::of_secret(const SigningKeys& fleet) { return of_seed(fleet.secret); }

std::optional<RadioKeys> RadioKeys::of_car(const Identity& car, const Trust& trust) {
  const Credential& credential = car.credential;
  if (!credential.radio) return of_city(trust.root());
  for (const FleetKey& issuer : trust.keys()) {
    const auto peer = issuer.number == credential.issuer ? exchange_key_of(issuer.key) : std::nullopt;
    std::optional<Sealer> sealer = peer ? sealer_for(credential, car.exchange_keys(), *peer) : std::nullopt;
    std::array<uint8_t, kPackedBytes> packed{};
    if (sealer && sealer->open(*credential.radio, 0, 0, packed.data()))
      return unpack(packed, last_radio_day(credential));
  }
  return {};
}

Bytes RadioKeys::pack(RadioDay last_day) const {
  Bytes packed{newest};
  for (const KeyChain& chain : chains) ByteWriter(packed).put_bytes(chain.key_of(last_day));
  return packed;
}

std::optional<RadioKeys> RadioKeys::unpack(ByteView packed, RadioDay last_day) {
  ByteReader in(packed);
  const auto newest = in.get<uint8_t>();
  const std::array keys{in.get_array<sizeof(Key)>(), in.get_array<sizeof(Key)>()};
  if (!in.finished() || newest > 1) return {};
  const KeyChain first(keys[0], last_day);
  return RadioKeys{{first, keys[1] == keys[0] ? first : KeyChain(keys[1], last_day)}, newest};
}

uint8_t RadioKeys::in_use(const Credential& own, const Trust& trust) const {
  const bool rotating = own.radio && !trust.keys().empty() && trust.keys().front().number != own.issuer;
  return rotating ? 1 - newest : newest;
}

// A key that nothing can be agreed with gets a grant that nobody can open.
RadioGrant grant_for(const Credential& car, const RadioKeys& keys, const ExchangeKeys& fleet) {
  std::optional<Sealer> sealer = sealer_for(car, fleet, car.exchange_key);
  if (!sealer) return {};
  Bytes sealed = keys.pack(last_radio_day(car));
  sealer->seal(sealed, 0, 0, 0);
  return ByteReader(sealed).get_array<sizeof(RadioGrant)>();
}

}  // namespace sidelink::wire
