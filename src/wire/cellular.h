// What cars and relays say to each other. All of it but the handshake is readable, and no parser needs a
// key. docs/protocol.md has the layouts.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "base/ledger_entry.h"
#include "wire/direct.h"
#include "wire/usage.h"

namespace sidelink::wire {

struct CellularDatagram {
  Kind kind{};
  StreamId stream{};      // the one that pays
  SiteId site = kNoSite;  // in an attach, and in everything from a relay
  uint32_t session = 0;   // from a car, once attached
  uint32_t counter = 0;   // in all but the handshake
  DayMark day{};          // likewise
  ByteView header;
  ByteView body;  // without the tag. A repair's body is a packet
};
std::optional<CellularDatagram> parse_cellular(ByteView datagram);

// Writes the header's fields that its kind has, into an empty buffer that may be given for reuse.
Bytes begin_cellular(const CellularDatagram& header, Bytes bytes = {});

// What a header and a tag add to a body.
inline constexpr size_t kUplinkWrapBytes = 29;
inline constexpr size_t kDownlinkWrapBytes = 27;

// How a relay is doing, as far as a car needs to know.
struct RelayStatus {
  bool draining = false;      // it is about to stop
  bool isolated = false;      // it reaches no other relay
  bool peer_missing = false;  // it cannot reach the relay of a car that this one needs
};

// The encrypted payloads of the handshake.
struct Attach {
  WriterId writer{};
  SiteId peer_site = kNoSite;  // a relay that this one must reach to be of use
  CarClocks clocks;
};
struct Attached {
  uint32_t session = 0;
  Stamp sent{};
  RelayStatus status;
  uint32_t revocation_version = 0;
  WallTime time{};
};
inline constexpr size_t kAttachedPayloadBytes = 13 + kWallTimeBytes;
Bytes encode(const Attach& attach);
Bytes encode(const Attached& attached);
std::optional<Attach> parse_attach(ByteView payload);
std::optional<Attached> parse_attached(ByteView payload);

struct Heartbeat {
  // Tells the relay that the car's traffic for this stream now belongs here.
  struct Binding {
    CarId sender{};
    uint32_t move = 0;      // counts the car's changes of relay, so that the newest binding wins
    bool failover = false;  // its peers may be anywhere, and its last relay cannot tell them
  };

  std::optional<Binding> binding;
  std::optional<UsageReport> report;
  std::optional<uint32_t> revocations_after;  // asks for the next record, and has paid for it
  bool closing = false;  // the car leaves the stream, and the reply waits until the report is saved
};
std::optional<Heartbeat> parse_heartbeat(const CellularDatagram& datagram);
void put_heartbeat(ByteWriter& out, StreamId stream, const Heartbeat& heartbeat);

// How much more the relay's cell can take. Its upper half thins out the repairs of collision bursts, which
// are large and come from many cars at once. Only its lower half limits everyday ones, largest first.
using Room = uint8_t;
inline constexpr Room kRoomFull = 255;
inline constexpr Room kRoomHalf = 128;
double burst_share(Room room);
double uploads_max(Room room);  // packets for one frame, for each receiver helped

struct Reply {
  uint16_t echo = 0;  // the low bits of the heartbeat's counter
  Stamp sent{};
  RelayStatus status;
  Room room = kRoomFull;
  bool bound = false;  // the relay has this car's binding for the stream
  std::optional<ReportNumber>
      saved_report;  // the acknowledgement: that report of this session is in the ledger
  ByteView revocations;
};
inline constexpr size_t kReplyBytesMax = 10;  // without revocations
std::optional<Reply> parse_reply(ByteView body);
void put_reply(ByteWriter& out, const Reply& reply);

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
  SiteId cache_site{};
  FrameNumber frame = 0;
  std::vector<uint16_t> packets;
};
inline constexpr size_t kReleaseBytesMax = 11;  // besides its grant and one bit for each packet of the frame
std::optional<Release> parse_release(ByteView body);
void put_release(ByteWriter& out, const Release& release);

// Sealed feedback or a sealed notice on its way through the relays.
struct Carried {
  CarId peer{};           // going up, whom it is for; coming down, whom it is from
  Stamp sent{};           // coming down only: the relay's clock
  Room room = kRoomFull;  // coming down only
  ByteView sealed;
};
inline constexpr size_t kCarriedUpBytes = 4;
inline constexpr size_t kCarriedDownBytes = 9;
std::optional<Carried> parse_carried(const CellularDatagram& datagram);
void put_carried(ByteWriter& out, Kind kind, const Carried& carried);

}  // namespace sidelink::wire
