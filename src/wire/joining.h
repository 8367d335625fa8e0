// How a receiver finds a stream and gets into it: the signed offer, and the payloads of the handshake.
#pragma once

#include "base/pose.h"
#include "wire/credential.h"
#include "wire/direct.h"
#include "wire/seal.h"

namespace sidelink::wire {

struct Offer {
  StreamId stream{};
  WriterId writer{};    // the run of the car that made it
  uint32_t number = 0;  // grows with each new offer of that run, so an old one can be told
  Codec codec = Codec::kGenerated;
  bool full = false;
  std::optional<Pose> pose;  // its instant counts back from zero, which is when the offer was signed
  uint32_t revocation_version = 0;
  Credential credential;
  SenderTrouble trouble{};
  Claim claim;
};
Bytes sign_offer(const Offer& offer, const Identity& identity);
std::optional<Offer> parse_offer(ByteView datagram);
bool is_signed(const Offer& offer, ByteView datagram);  // by the holder of its credential

// A sender repeats one signed offer for this long at most.
inline constexpr Duration kOfferSignedFor = 3s;

// A receiver repeats one join for this long. A sender takes it only while the offer that it answers was on
// the air lately, or its car is out of range, and only once. So a recorded join can draw only copies of one
// welcome, for 2 s, which only that car could read, and it takes no seat.
inline constexpr Duration kJoinLife = 1s;
inline constexpr Duration kJoinAcceptedFor = 2 * kJoinLife;

struct Join {
  uint32_t offer_number = 0;
  WallTime wall{};             // each end keeps the other's clock, as a check on its own date
  uint8_t overhead_bytes = 0;  // what its carrier bills with each datagram
  WriterId writer{};           // its run, by which relays derive the key of its probes
  bool withdrawn = false;      // it no longer waits to watch
  Wish wish = Wish::kOrdinary;
};
Bytes encode(const Join& join);
std::optional<Join> parse_join(ByteView payload);

// Every copy of a join has the same handshake message, and then its own sending time, which gives the first
// clock bound. The time has a tag under the handshake's first key: a later one would let stale frames pass.
inline constexpr size_t kJoinStampBytes = sizeof(Timestamp) + kTagBytes;
Bytes stamp_join(Bytes datagram, const Key& key, Timestamp sent);
ByteView handshake_in_join(ByteView body);  // empty if the body is too short
std::optional<Timestamp> open_join_stamp(ByteView body, const Key& key);

inline constexpr size_t kWelcomeTagsMax = 2;

// A car may spend this share of the video of any 10 s to hear of revocations, up to so many bytes.
struct InquiryTerms {
  double share = 0;
  int64_t bytes_max = INT64_MAX;
};

struct Welcome {
  bool full = false;          // a refusal: nothing else means anything
  bool repairs = true;        // the sender has them switched on
  bool thin = false;          // it would, but the stream is too thin to pay for a repair path
  bool thin_and_off = false;  // it would be too thin, but repairs are off anyway
  Codec codec = Codec::kGenerated;
  Key stream_key{};
  Key tag_key{};
  Notice::Timing timing;
  uint64_t credit = 0;  // enough to reach a relay, should the direct link fail at once
  WallTime wall{};
  uint8_t overhead_bytes = 0;
  std::vector<FrameTag> tags;  // for the newest frames, which went out before the receiver was known
  // Without repairs: the share of the video that each car may spend to hear of revocations. 0.5.0 does not
  // say.
  std::optional<double> inquiry_share;
  std::optional<InquiryTerms> inquiry_terms;  // they replace it, if the stream's floor is low
};
Bytes encode(const Welcome& welcome);
std::optional<Welcome> parse_welcome(ByteView payload);

// Its `at` goes as an age before the instant 0.
void put_pose(ByteWriter& out, const Pose& pose);
Pose get_pose(ByteReader& in);

}  // namespace sidelink::wire
