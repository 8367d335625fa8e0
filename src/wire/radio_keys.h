// The keys that hide a fleet's cars from outsiders on the direct link (wire/veil.h).
//
// There is one for each day, and each gives all earlier ones but no later one. A car's credential comes with
// the key of its own last day. So a member always has today's key, with no relay and however long it was
// parked, and a car that is not renewed runs out. See journal/veil.md.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "wire/credential.h"
#include "wire/gcm.h"

namespace sidelink::wire {

// SipHash-2-4 with 128 bits of output.
Key keyed_hash(const Key& key, ByteView data);

// Days since 2020, in 15 bits, which last beyond the latest expiry.
using RadioDay = uint16_t;
inline constexpr RadioDay kRadioDayMax = 0x7fff;
RadioDay radio_day(WallTime time);

// The keys of all days up to its last. Copies are cheap, and const calls are thread-safe.
class KeyChain {
 public:
  KeyChain(const Key& last_key, RadioDay last_day);

  RadioDay last_day() const { return last_day_; }
  Key key_of(RadioDay day) const;  // which must not be after the last

 private:
  RadioDay last_day_;
  std::shared_ptr<const std::vector<Key>> marks_;  // every so many days, back from the last
};

// A new fleet key brings a new chain, which takes the other place. Cars go on using the chain before it until
// the rotation is finished, since not all have the new one till then.
struct RadioKeys {
  static constexpr size_t kPackedBytes = 1 + 2 * sizeof(Key);

  std::array<KeyChain, 2> chains;
  uint8_t newest = 0;

  // For a fleet whose key is from 0.7.0 or before, and so came with no chain. Anyone who has its city file
  // can work these out.
  static RadioKeys of_city(const FleetKey& root);
  static RadioKeys of_secret(const SigningKeys& fleet);
  // None if its credential's grant is damaged, or the fleet key that signed it is not in force.
  static std::optional<RadioKeys> of_car(const Identity& car, const Trust& trust);

  Bytes pack(RadioDay last_day) const;
  static std::optional<RadioKeys> unpack(ByteView packed, RadioDay last_day);

  // Which chain a car sends under.
  uint8_t in_use(const Credential& own, const Trust& trust) const;
};

// Only that credential's holder can open it, and only the holder of the fleet's key can have made it.
RadioGrant grant_for(const Credential& car, const RadioKeys& keys, const ExchangeKeys& fleet);

// The last day on which the holder of that credential can read cars whose clocks are right.
RadioDay last_radio_day(const Credential& credential);

}  // namespace sidelink::wire
