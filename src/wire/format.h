// What every datagram shares: the first byte, the size limit and the way instants travel.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace sidelink::wire {

inline constexpr uint8_t kVersion = 4;
inline constexpr size_t kDatagramBytesMax = 1232;

// The first byte holds the version in its top three bits and the kind in the rest. A kind that a release
// does not know is ignored, so new kinds need no new version.
enum class Kind : uint8_t {
  // The direct link.
  kOffer = 1,
  kJoin = 2,
  kWelcome = 3,
  kVideo = 4,
  kResend = 5,
  kFeedback = 6,
  kNotice = 7,
  kRecords = 14,
  kHail = 15,
  kDeposit = 21,
  kRepeatedOffer = 22,
  // Car to relay.
  kAttach = 8,
  kHeartbeat = 9,
  kUpload = 10,
  kRelease = 11,
  kProbeUp = 12,
  kAnswerUp = 13,
  // Relay to car.
  kAttached = 16,
  kReply = 17,
  kRepair = 18,
  kProbeDown = 19,
  kAnswerDown = 20,
  // Relay to relay.
  kLink = 24,
  kLinked = 25,
  kBackhaul = 26,
};

constexpr uint8_t first_byte(Kind kind) { return kVersion << 5 | static_cast<uint8_t>(kind); }

// Nothing if the datagram is empty, too long or of another version.
constexpr std::optional<Kind> kind_of(ByteView datagram) {
  if (datagram.empty() || datagram.size() > kDatagramBytesMax || datagram[0] >> 5 != kVersion) return {};
  return static_cast<Kind>(datagram[0] & 0x1f);
}

// Whether it begins as a datagram of an earlier release does. Such a party has to be upgraded.
constexpr bool is_old_version(ByteView datagram) {
  return !datagram.empty() && datagram[0] >> 5 > 0 && datagram[0] >> 5 < kVersion;
}

constexpr bool is_direct(Kind kind) {
  return (kind >= Kind::kOffer && kind <= Kind::kNotice) || kind == Kind::kRecords || kind == Kind::kHail ||
         kind == Kind::kDeposit || kind == Kind::kRepeatedOffer;
}
constexpr bool is_uplink(Kind kind) { return kind >= Kind::kAttach && kind <= Kind::kAnswerUp; }
constexpr bool is_grant(Kind kind) { return kind == Kind::kUpload || kind == Kind::kRelease; }
constexpr bool is_downlink(Kind kind) { return kind >= Kind::kAttached && kind <= Kind::kAnswerDown; }
constexpr bool is_backhaul(Kind kind) { return kind >= Kind::kLink && kind <= Kind::kBackhaul; }

// The low 32 bits of an instant, in microseconds. It wraps every 71 minutes.
enum class Timestamp : uint32_t {};

constexpr Timestamp timestamp_of(Instant instant) {
  return static_cast<Timestamp>(instant.time_since_epoch().count());
}

constexpr Duration operator-(Timestamp a, Timestamp b) {
  return Duration{static_cast<int32_t>(static_cast<uint32_t>(a) - static_cast<uint32_t>(b))};
}

constexpr Timestamp operator+(Timestamp at, Duration span) {
  return static_cast<Timestamp>(static_cast<uint32_t>(at) + static_cast<uint32_t>(span.count()));
}

// The instant with that timestamp which is nearest to `near`.
constexpr Instant unwrap(Timestamp at, Instant near) { return near + (at - timestamp_of(near)); }

// How far one wrapping counter is ahead of another.
constexpr int32_t ahead(uint32_t a, uint32_t b) { return static_cast<int32_t>(a - b); }

}  // namespace sidelink::wire
