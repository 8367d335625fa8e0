// What cars say to each other, as it is under the veil (wire/veil.h). Parsers need no keys and prove nothing,
// so a car must still check the tag. docs/development/protocol.md has the layouts.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <vector>

#include "base/frame.h"
#include "base/miss_cause.h"
#include "base/trouble.h"
#include "wire/clock_bound.h"
#include "wire/packet.h"
#include "wire/shared_time.h"
#include "wire/sharing.h"

namespace sidelink::wire {

// Every direct datagram starts with its kind and its stream. Feedback, notices, joins and welcomes then
// name the receiver that they are from or for, and video has its turn mark.
struct DirectDatagram {
  Kind kind{};
  StreamId stream{};
  CarId receiver{};
  TurnMark mark;
  ByteView header;
  ByteView body;  // a packet for video and resends; sealed feedback; a sealed notice; a handshake; an offer
};
std::optional<DirectDatagram> parse_direct(ByteView datagram);
Bytes begin_direct(Kind kind, StreamId stream, CarId receiver = {});
void set_turn_mark(Bytes& video, const TurnMark& mark);  // in a datagram that begin_direct() began

// Everything that a receiver misses of one frame and has given up on. A later request replaces it.
struct Request {
  FrameNumber frame = 0;
  bool whole = false;             // nothing of the frame arrived, so its size is unknown
  std::vector<uint16_t> packets;  // ascending; empty if `whole`
  // Those of `packets` that may only be late. They are wanted if every other receiver misses them too.
  std::vector<uint16_t> doubtful;
  bool rest = false;  // the frame's count is unknown, and the last of `packets` stands for all from it on
};
inline constexpr size_t kRequestsMax = 3;

// Receiver to sender, on either link. Sealed, it is a counter, these fields in clear, and a tag.
struct Feedback {
  struct Decoded {
    FrameNumber newest = 0;
    uint32_t mask = 0;       // bit i: frame newest - i
    bool complains = false;  // of any later frame that fails, so that its silence acknowledges the others
  };
  // The newest answer, or first repair of a frame, that came over cellular.
  struct Delivered {
    bool repair = false;
    uint16_t number = 0;  // the low bits of the repair's frame, or of the answered probe's counter
    Timestamp arrived{};
    Duration spacing{};  // between the full packets of one repair, usually
  };

  // From a receiver that takes part in resends.
  struct Resends {
    // On the direct link, which few exceed. A copy is overdue after that long. It is 0 until it is measured.
    Duration round_trip{};
    Duration spacing{};  // between the full packets of a frame
    uint8_t misses =
        0;  // gaps in its video outside bursts, since cellular last saved a frame that resends did not
    CarId helper{};      // the receiver that is to answer the requests, if it is not the sender
    bool helps = false;  // it would answer those of others
    std::optional<std::array<uint8_t, 8>> tag;  // for the other receivers, which cannot open the seal
  };

  uint32_t counter = 0;
  Timestamp sent{};
  uint64_t spent = 0;     // of its credit, in all
  uint64_t returned = 0;  // and handed back
  bool leaving = false;
  bool key_wanted = false;
  bool unreachable = false;    // a repair would not reach it now: no relay, no modem, or a spike
  bool searching = false;      // its probes go unanswered
  bool notice_wanted = false;  // answer on the link that this came by
  double burst_loss = 0;       // the share of packets that a collision burst is taking, or 0
  SiteId site = kNoSite;       // whose cell it is in
  uint16_t repaired = 0;       // the low bits of the newest frame of which a repair has come, in time or not
  std::optional<Decoded> decoded;
  std::optional<Delivered> delivered;

  // These three travel only with requests.
  uint8_t rescues = 0;  // the low bits of how many frames repairs have saved it
  Duration decode_time{};
  Duration since_shown{};  // from the capture of its last whole frame, up to 2 s
  std::vector<Request> requests;

  ViewTrouble trouble{};            // why it has shown nothing for a while; only on the direct link
  Wish wish = Wish::kOrdinary;      // only on the direct link
  std::vector<Sighting> sightings;  // only on the direct link
  // How much later a shared clock lets its deadlines be. Only on the direct link, with `notice_wanted`.
  Duration clock_gain{};
  std::optional<Resends> resends;  // only on the direct link
};
std::optional<Feedback> parse_feedback(ByteView sealed);
void put_feedback(ByteWriter& out, const Feedback& feedback);
bool is_request(ByteView datagram);  // direct feedback that asks for packets, which radios send first

// Sender to receiver, on the direct link or inside an answer, sealed like feedback.
struct Notice {
  struct Timing {
    ClockSample clock;  // the receiver's quickest message
    FrameNumber newest = 0;
    Timestamp capture{};  // of the newest frame
  };

  uint32_t counter = 0;
  uint64_t credit = 0;             // what the receiver may spend in all
  std::optional<uint8_t> summons;  // the sender wants a try at `site`: one for each new number
  bool ended = false;              // the stream is over
  bool rejoin = false;             // the stream has a new key
  bool large_refused = false;      // no large request would be granted now, so none is worth paying for
  SiteId site = kNoSite;           // the relay that the receiver should be at; none while the sender searches
  uint8_t receivers = 0;
  std::optional<Timing> timing;
  SenderTrouble trouble{};  // only on the direct link
  MissCause refusal{};      // why a repair for this receiver was refused in the last second, if one was
  std::optional<SharedTime> shared_time;  // only on the direct link
  // The same. A shared time begins with it.
  std::optional<Timestamp> sent;
  // With `rejoin`, the new key itself, which spares the join. It is the notice's last field, and its only
  // secret one: parse_notice() gives it still encrypted.
  std::optional<Key> key;
};
std::optional<Notice> parse_notice(ByteView sealed);
void put_notice(ByteWriter& out, const Notice& notice);

// Where direct feedback or a notice has a car's number, its clock or its cell. None if it is malformed. The
// answer does not depend on what those bytes hold, and leaves out the tag.
struct Field {
  size_t at = 0;
  size_t size = 0;
};
using PrivateFields = absl::InlinedVector<Field, 5>;
PrivateFields private_fields(ByteView datagram);

Notice::Timing get_timing(ByteReader& in);
void put_timing(ByteWriter& out, const Notice::Timing& timing);

}  // namespace sidelink::wire
