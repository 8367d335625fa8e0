// What cars and relays say to each other. All of it is readable, and no parser needs a key.
// docs/protocol.md has the layouts.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "base/ledger_entry.h"
#include "wire/credential.h"
#include "wire/direct.h"
#include "wire/usage.h"

namespace sidelink::wire {

struct CellularDatagram {
  Kind kind{};
  StreamId stream{};      // the one that pays
  SiteId site = kNoSite;  // in an attach, and in everything from a relay
  uint32_t session = 0;   // from a car, once attached
  uint32_t counter = 0;   // in all but the handshake
  Day day{};              // under which both ends file it, whatever their clocks say
  ByteView header;
  ByteView body;  // without the tag. A repair's body is a packet

  StreamId stream_on_day() const { return on_day(stream, day); }
};
std::optional<CellularDatagram> parse_cellular(ByteView datagram);

// Writes the header's fields that its kind has, into an empty buffer that may be given for reuse.
Bytes begin_cellular(const CellularDatagram& header, Bytes bytes = {});

// What a header and a tag add to a body.
inline constexpr size_t kUplinkWrapBytes = 29;
inline constexpr size_t kDownlinkWrapBytes = 27;

// What a car tells a relay. It travels alone, or in front of feedback or a notice.
struct Heartbeat {
  bool sending = false;       // the car is the stream's sender, and takes its feedback here
  bool reply_wanted = false;  // and paid for
  bool closing = false;       // the car leaves the stream, and the reply waits until the report is saved
  std::optional<uint32_t> revocations_after;  // asks for the next record, and has paid for it
  std::optional<Credential> introduction;     // of a receiver, which can then attach without it
  std::optional<UsageReport> report;
};

// How much more the relay's cell can take. Its upper half thins out the repairs of collision bursts, which
// are large and come from many cars at once. Only its lower half limits everyday ones, largest first.
using CellRoom = uint8_t;
inline constexpr CellRoom kRoomFull = 255;
inline constexpr CellRoom kRoomHalf = 128;
double burst_share(CellRoom room);
double uploads_max(CellRoom room);  // packets for one frame, for each receiver helped

// What a relay tells a car. It travels alone, or in front of feedback or a notice.
struct Reply {
  bool unfit = false;             // it is about to stop, or keeps falling behind: another relay is better
  bool more_revocations = false;  // than the car last said that it has
  uint16_t echo = 0;              // the low bits of the counter of the car's newest heartbeat
  Duration held{};                // since that arrived, rounded down, and at most kHeldMax
  Stamp sent{};
  CellRoom room = kRoomFull;
  std::optional<ReportNumber> saved_report;  // that report of this session is in the ledger
  ByteView revocations;
  // The relay's count of the downlinks before this one, for its session, stream and day. It may be too low.
  std::optional<uint64_t> down_count;
};
inline constexpr uint64_t kDownCountMax = (uint64_t{1} << 35) - 1;
inline constexpr size_t kReplyBytesMax = 17;  // without revocations
inline constexpr Duration kHeldUnit = 50us;
inline constexpr Duration kHeldMax = UINT16_MAX * kHeldUnit;
Reply get_reply(ByteReader& in);
void put_reply(ByteWriter& out, const Reply& reply);

// Sealed feedback or a sealed notice on its way through a relay.
struct Carried {
  CarId peer{};  // going up, whom it is for; coming down, whom it is from
  ByteView sealed;
};

// The bodies of the kinds that are neither handshakes nor repairs. Kinds kHeartbeat and kReply carry nothing.
constexpr bool carries_heartbeat(Kind kind) {
  return kind == Kind::kHeartbeat || kind == Kind::kFeedbackUp || kind == Kind::kNoticeUp;
}
constexpr bool carries_reply(Kind kind) {
  return kind == Kind::kReply || kind == Kind::kFeedbackDown || kind == Kind::kNoticeDown;
}
struct UpMessage {
  Heartbeat heartbeat;
  std::optional<Carried> carried;
};
struct DownMessage {
  Reply reply;
  std::optional<Carried> carried;
};
std::optional<UpMessage> parse_up_message(const CellularDatagram& datagram);
std::optional<DownMessage> parse_down_message(const CellularDatagram& datagram);
void put_message(ByteWriter& out, StreamId stream_on_day, const UpMessage& message);
void put_message(ByteWriter& out, const DownMessage& message);

// The most that the body of a message coming down can have, for that much carried.
constexpr size_t carried_down_bytes(size_t sealed_bytes) {
  return kReplyBytesMax + sizeof(CarId) + sealed_bytes;
}

using Receivers = absl::InlinedVector<CarId, kReceiversMax>;
Receivers get_receivers(ByteReader& in);  // one to three, all different
void put_receivers(ByteWriter& out, const Receivers& receivers);

// The sender's leave to send packets on. Its instants are on the relay's clock.
struct Grant {
  Stamp sent{};
  Stamp send_by{};
  Receivers receivers;
};

constexpr size_t grant_bytes(size_t receivers) { return 9 + sizeof(CarId) * receivers; }

// A grant for the one packet that comes with it.
struct Upload {
  Grant grant;
  PacketHeader header;
  ByteView packet;
};
std::optional<Upload> parse_upload(ByteView body);
void put_upload(ByteWriter& out, const Grant& grant, ByteView packet);

// A grant for packets that were uploaded before.
struct Release {
  Grant grant;
  FrameNumber frame = 0;
  std::vector<uint16_t> packets;
};
inline constexpr size_t kReleaseBytesMax = 9;  // besides its grant and one bit for each packet of the frame
std::optional<Release> parse_release(ByteView body);
void put_release(ByteWriter& out, const Release& release);

}  // namespace sidelink::wire
