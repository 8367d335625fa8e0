// What cars and relays say to each other. All of it is readable, and no parser needs a key.
// docs/development/protocol.md has the layouts.
//
// Every message but a repair and its grant ends with a list of options, each with a type and a length. A
// release skips the types that it does not know, so fields can be added without a new version.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "base/ledger_entry.h"
#include "wire/cell.h"
#include "wire/credential.h"
#include "wire/direct.h"
#include "wire/usage.h"

namespace sidelink::wire {

struct CellularDatagram {
  Kind kind{};
  StreamId stream{};      // the one that pays
  SiteId site = kNoSite;  // in an attach, and in everything from a relay
  CarId car{};            // in a probe on its way up
  uint32_t counter = 0;   // in all but the handshake
  Day day{};              // under which both ends file it, whatever their clocks say
  ByteView header;
  ByteView body;  // without the tag. A repair's body is a packet

  StreamId stream_on_day() const { return on_day(stream, day); }
};
std::optional<CellularDatagram> parse_cellular(ByteView datagram);

// Writes the header's fields that its kind has, into an empty buffer that may be given for reuse.
Bytes begin_cellular(const CellularDatagram& header, Bytes bytes = {});

// A sender attaches again once its counter has passed this, so that the counter never needs a fourth byte.
inline constexpr uint32_t kCounterWorn = 1 << 20;

// The most that a header and a tag add to the body of a sender's uplink, and of any downlink.
inline constexpr size_t kUplinkWrapBytes = 24;
inline constexpr size_t kDownlinkWrapBytes = 26;

// What any car tells a relay. It stands in front of a probe, answers or invitations.
struct Heartbeat {
  bool reply_wanted = false;  // and paid for. A sender's reply brings the probes that the relay holds
  bool closing = false;       // the car leaves the stream, and the reply waits until the report is saved
  bool news_wanted = false;   // asks for a record, and has paid for it
  std::optional<UsageReport> report;
  WallTime expiry_held{};       // with `news_wanted`: of the best credential that the car has
  bool receipt_wanted = false;  // a reply once the report is saved, as with `closing`; and paid for
  // What the car is billed for a downlink, until the relay is known to have it. Only the car can tell of a
  // translator or of fragments, and only the relay counts the downlinks that are lost.
  std::optional<Tariff> tariff;
  // The relay keeps them for the session, and from then on tells only of the records that bear on them.
  std::optional<Concerns> concerns;
  ByteView deposit;             // with a report: another car's, which this one has kept. See wire/deposit.h
  std::optional<CellId> cell;   // a sender's, until the relay is known to have it
  bool earlier_wanted = false;  // the next reply may have `earlier_counts`, which are paid for
};

struct OtherLeg {
  uint16_t site_bits = 0;  // in which its site's number differs from this one's
  uint64_t up = 0;

  SiteId site(SiteId here) const { return static_cast<SiteId>(raw(here) ^ site_bits); }
};
inline constexpr size_t kOtherLegsMax = 2;

// What a relay needs to check and count a receiver's uplink when it has no seat for it.
struct Origin {
  CarId sender{};
  WriterId writer{};        // the receiver's run
  uint64_t counted_up = 0;  // its count of its earlier uplinks on this leg
  // While no relay answers, also its counts of that stream's and day's uplinks to other sites.
  std::vector<OtherLeg> others;
};

// A sender's word that a car is its receiver. It gives that car a seat.
struct Invitation {
  CarId car{};
  WriterId writer{};                     // the receiver's run, which makes its keys fresh
  uint32_t counter_min = 0;              // the sender has had the probes before this one, so they are replays
  std::optional<Credential> credential;  // without it, only a relay that knows the car can seat it
};
using Invitations = absl::InlinedVector<Invitation, 1>;

// The only message that a receiver sends to a relay. If it wants an answer, the relay holds it until the
// sender calls.
struct Probe {
  // A probe with this part is a try: its receiver has no path through that relay, or doubts it.
  struct Try {
    uint32_t spent = 0;  // of its credit, in all
    SiteId home = kNoSite;
    uint32_t revocation_version = 0;  // for the relay, which does not pass it on
  };

  bool answer_wanted = false;
  std::optional<Try> trying;
  ByteView feedback;  // sealed, or empty
  // Going up, these two are in the header.
  CarId car{};
  uint32_t counter = 0;
  bool urgent = false;         // the relay passes it on at once, and the receiver has paid for that
  bool credit_wanted = false;  // it has only a few tries left
  Duration held{};             // coming down: how long the relay has had it, rounded up, and at most 2 s
};
using Probes = absl::InlinedVector<Probe, kReceiversMax>;

// The relay drops longer feedback from a probe that it holds, and any from a try.
inline constexpr size_t kHeldFeedbackBytesMax = 96;

// A sender's message to one receiver. Without `echo` it answers no probe, and calls for one.
struct Answer {
  CarId car{};                   // whom it is for; only going up
  std::optional<uint16_t> echo;  // the low bits of the probe's counter
  Duration probe_gap{};          // until the next probe, up to 2 s
  SiteId elsewhere = kNoSite;    // the relay for the next probe, if it is another than this
  bool greeted = false;          // it pays for the relay's greeting, without which a try learns no key
  ByteView notice;               // sealed, or empty

  // It only measures the way. The receiver reports its arrival under `echo`, and keeps its rounds.
  bool is_sounding() const { return echo && elsewhere != kNoSite && probe_gap == 0us; }
};
using Answers = absl::InlinedVector<Answer, kReceiversMax>;

// How much more the sender's cell can take. Its upper half thins out the repairs of collision bursts, which
// are large and come from many cars at once. Only its lower half limits everyday ones, largest first.
using CellRoom = uint8_t;
inline constexpr CellRoom kRoomFull = 255;
inline constexpr CellRoom kRoomHalf = 128;
double burst_share(CellRoom room);
double uploads_max(CellRoom room);  // packets for one frame, for each receiver helped

// What a relay tells any car. It travels alone, or in front of probes or an answer.
struct Reply {
  // What a car needs to begin with. The salt is in the keys, so no restart of the relay brings old ones back.
  struct Greeting {
    uint64_t salt = 0;
    WallTime time{};  // by the relay's own clock
  };
  // What only a sender needs.
  struct Status {
    Timestamp sent{};
    CellRoom room = kRoomFull;
  };

  bool unfit = false;             // it is about to stop, or keeps falling behind: another relay is better
  bool more_revocations = false;  // a record or a renewal waits for the car
  bool strangers = false;  // it lacks an invited car's credential, or until this attach lacked the sender's
  uint16_t echo = 0;       // the low bits of the counter of the car's newest heartbeat
  Duration held{};         // since that arrived, rounded down, and at most kHeldMax
  std::optional<Greeting> greeting;
  std::optional<Status> status;
  std::optional<ReportNumber> saved_report;  // that report of this session is in the ledger
  // The relay's count of the downlinks before this one, for its session and day. It may be too low.
  std::optional<uint64_t> down_count;
  ByteView revocations;
  ByteView renewal;            // only in place of `revocations`, and shorter
  bool refused_late = false;   // since its last reply, it had a grant that was too late to send on
  bool unsaved = false;        // no majority is taking its counts, so the car should deposit its own
  bool deposit_saved = false;  // the one that came with `saved_report` or this attach
  // Its unsaved counts of downlinks to the car's earlier runs, which died before they could count them all.
  std::vector<ReportEntry> earlier_counts;
  bool has_earlier = false;  // with `unsaved`: it has such counts for the asking
};
inline constexpr size_t kEarlierCountsMax = 2;
inline constexpr uint64_t kDownCountMax = (uint64_t{1} << 28) - 1;
inline constexpr Duration kHeldUnit = 50us;
inline constexpr Duration kHeldMax = UINT16_MAX * kHeldUnit;

// The most that each part can add to a body. Whoever causes a downlink pays these ahead.
inline constexpr size_t kReplyBytesMax = 11;  // without any of the next three
inline constexpr size_t kGreetingBytes = 12;
inline constexpr size_t kStatusBytes = 5;
inline constexpr size_t kRevocationOptionBytesMax = 3 + kRevocationBytesMax;
inline constexpr size_t kEarlierCountsBytesMax = 2 + 24 * kEarlierCountsMax;
inline constexpr size_t kBareProbeBytesMax = 12;  // coming down, with neither a try nor feedback
inline constexpr size_t kTryBytesMax = 7;
inline constexpr size_t kBareAnswerBytesMax = 6;  // coming down, without a notice
inline constexpr size_t kSealedLengthBytes = 2;

// Of feedback or a notice, which must leave room for the relay's reply in front of it.
inline constexpr size_t kSealedBytesMax = kDatagramBytesMax - 128;

// The bodies of the kinds that are neither attaches nor repairs. The kind says which of the parts are there.
constexpr bool carries_heartbeat(Kind kind) {
  return kind == Kind::kHeartbeat || kind == Kind::kProbeUp || kind == Kind::kAnswerUp;
}
constexpr bool carries_reply(Kind kind) { return is_downlink(kind) && kind != Kind::kRepair; }

struct UpMessage {
  Heartbeat heartbeat;
  Invitations invitations;  // in a kHeartbeat
  std::optional<Probe> probe;
  Answers answers;
  std::optional<Origin> origin;  // with a try, or a receiver's last report

  Kind kind() const { return probe ? Kind::kProbeUp : answers.empty() ? Kind::kHeartbeat : Kind::kAnswerUp; }
};
struct DownMessage {
  Reply reply;
  Probes probes;
  std::optional<Answer> answer;

  Kind kind() const { return answer ? Kind::kAnswerDown : probes.empty() ? Kind::kReply : Kind::kProbeDown; }
};
std::optional<UpMessage> parse_up_message(const CellularDatagram& datagram);
std::optional<DownMessage> parse_down_message(const CellularDatagram& datagram);
void put_message(ByteWriter& out, StreamId stream_on_day, const UpMessage& message);
void put_message(ByteWriter& out, const DownMessage& message);

using Receivers = absl::InlinedVector<CarId, kReceiversMax>;
Receivers get_receivers(ByteReader& in);  // one to three, all different
void put_receivers(ByteWriter& out, const Receivers& receivers);

// The sender's leave to send packets on. Its instants are on the relay's clock.
struct Grant {
  Timestamp sent{};
  Timestamp send_by{};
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
