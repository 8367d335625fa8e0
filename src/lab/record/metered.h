// What the meter keeps of the datagrams that it reads. These records do not depend on the wire format.
#pragma once

#include "lab/record/events.h"

namespace sidelink::lab::record {

// What became of a direct datagram for one car in range.
struct DirectFate {
  CarId listener{};
  Instant arrival = kNever;  // of its first copy; kNever if it was lost
  bool in_burst = false;     // the link was in a collision burst or a blackout, whatever the outcome
  SIDELINK_FIELDS(listener, arrival, in_burst)
};

// Packets first to last of one frame. A receiver that has seen none of a frame does not know where it ends.
struct PacketRange {
  static constexpr uint16_t kToTheEnd = 0xffff;

  FrameNumber frame = 0;
  uint16_t first = 0;
  uint16_t last = 0;
  SIDELINK_FIELDS(frame, first, last)
};

// Packets first to last, which arrived at this time. kNever: they were lost, or never sent.
struct Stragglers {
  uint16_t first = 0;
  uint16_t last = 0;
  Instant arrival;
  SIDELINK_FIELDS(first, last, arrival)
};

// A packet that arrives within this time of its frame's first transmission is not listed by itself.
inline constexpr Duration kPromptWithin = 15ms;

struct DirectReception {
  CarId listener{};
  bool in_burst = false;
  Instant prompt_by;  // every packet that is not listed had arrived by then
  std::vector<Stragglers> stragglers;
  SIDELINK_FIELDS(listener, in_burst, prompt_by, stragglers)
};

// The first transmission of every packet of one frame.
struct DirectFrame {
  Instant at;
  CarId car{};
  StreamId stream{};
  FrameNumber number = 0;
  uint16_t packets = 0;
  uint32_t bytes = 0;  // UDP payload
  std::vector<DirectReception> receptions;
  SIDELINK_FIELDS(at, car, stream, number, packets, bytes, receptions)
};

// kFeedback is one that holds no request.
enum class DirectKind : uint8_t { kOffer, kRequest, kResend, kNotice, kFeedback, kJoin, kWelcome };

struct DirectMessage {
  Instant at;
  CarId car{};
  DirectKind kind{};
  StreamId stream{};
  std::vector<PacketRange> packets;
  std::vector<DirectFate> fates;
  std::optional<CarId> to;  // of a notice or a welcome, or of a request that another receiver is to answer
  static constexpr size_t kFieldsUntilVersion4 = 6;
  SIDELINK_FIELDS(at, car, kind, stream, packets, fates, to)

  bool is_feedback() const { return kind == DirectKind::kFeedback || kind == DirectKind::kRequest; }
  bool is_notice_to(CarId receiver) const {
    return kind == DirectKind::kNotice && to.value_or(receiver) == receiver;
  }
};

// Sums over one car's direct datagrams.
struct DirectTotals {
  Instant at;
  CarId car{};
  uint64_t video_bytes = 0;  // first transmissions
  uint64_t other_bytes = 0;
  uint64_t carried = 0;  // (datagram, listener) pairs
  uint64_t lost = 0;
  Duration delay_min = kFrameDeadline;  // of those that arrived
  SIDELINK_FIELDS(at, car, video_bytes, other_bytes, carried, lost, delay_min)
};

// A car's safety beacon on a shared channel: how many cars were within 100 m, and how many of those heard it.
struct Beacon {
  Instant at;
  CarId car{};
  uint32_t due = 0;
  uint32_t heard = 0;
  SIDELINK_FIELDS(at, car, due, heard)
};

// What a car's offers say of its place on the channel, whenever that changes.
enum class Standing : uint8_t { kIdle, kWaiting, kSending, kYielding };
struct Claimed {
  Instant at;
  CarId car{};
  Standing standing{};
  SIDELINK_FIELDS(at, car, standing)
};

// The streams around a sender on a shared channel, as the emulator counts them over the second before.
inline constexpr Duration kCrowdSlot = 250ms;
struct Crowd {
  Instant at;
  CarId car{};
  uint32_t streams_on_channel = 0;  // in the last slot alone
  uint32_t streams_in_earshot = 0;  // other than its own
  bool full = false;                // with its own, they are so many that a new stream may have to wait
  uint64_t equal_bytes_per_s = 0;   // the video in an equal split of the share among those and its own
  // Of the streams that were on the air throughout: its own video datagrams, and those of all in its range.
  uint64_t own_bytes = 0;
  uint64_t range_bytes = 0;
  uint32_t streams_in_range = 0;
  SIDELINK_FIELDS(at, car, streams_on_channel, streams_in_earshot, full, equal_bytes_per_s, own_bytes,
                  range_bytes, streams_in_range)
};

// At the same times. A stream that cannot shrink may start on a full channel, so it counts none as heard.
struct Places {
  Instant at;
  CarId car{};
  uint32_t places = 0;           // for streams like those that it hears, at their smallest
  uint32_t streams_heard = 0;    // others, on the air throughout, of whose video it heard at least half
  uint32_t streams_waiting = 0;  // in its range, with its own
  bool are_taken() const { return streams_heard >= places; }
  SIDELINK_FIELDS(at, car, places, streams_heard, streams_waiting)
};

// At the same times.
struct Air {
  Instant at;
  CarId car{};
  // The streams in earshot do not fit at their smallest unless some skip pictures, or its own does not fit
  // the car's limit.
  bool tight = false;
  bool may_give_way = false;    // its viewers stand, and an urgent stream in earshot has waited
  uint32_t streams_urgent = 0;  // on the air, in earshot
  Duration sent_most{};         // by the car, in any second that ended in this slot
  bool squeezed = false;        // those streams do not fit unless some go under two packets a frame
  uint32_t places_most = 0;     // were all streams like the smallest that it hears
  SIDELINK_FIELDS(at, car, tight, may_give_way, streams_urgent, sent_most, squeezed, places_most)
};

enum class Direction : uint8_t { kUp, kDown };

enum class CellularFate : uint8_t {
  kDelivered,  // to the far end's socket, whether or not a process was there to read it
  kLost,      // billed all the same: radio loss, a full queue, a cut, a dead address, a downlink in a handoff
  kUnbilled,  // an uplink while the modem is down
};

enum class CellularKind : uint8_t {
  kUnreadable,
  kHandshake,
  kHeartbeat,  // and its reply
  kFeedback,   // receiver to sender; with packets it is a request
  kNotice,     // sender to receiver
  kUpload,
  kRelease,
  kRepair,
  kOther,
};

// One writer's totals, in a car's report.
struct ReportedEntry {
  std::optional<WriterId> writer;  // none: the car's present run
  LedgerRow totals;
  SIDELINK_FIELDS(writer, totals)
};

struct MeteredDatagram {
  Instant at;
  CarId car{};
  SiteId relay{};
  Direction direction{};
  CellularFate fate{};
  Instant arrival = kNever;
  bool in_spike = false;
  uint32_t bytes = 0;  // with the IP and UDP headers
  CellularKind kind{};
  std::optional<StreamId> stream;
  std::vector<PacketRange> packets;
  std::vector<CarId> receivers;  // that a grant serves; or those whose Feedback or Notice this is
  // Names a Feedback, and the Notice that answers it. In a heartbeat of version 1 it stands for `report`.
  std::optional<uint16_t> exchange;
  std::vector<ReportedEntry> entries;
  std::optional<uint16_t> report;  // names a ledger report going up, and its acknowledgement coming down
  std::vector<uint16_t> further_exchanges;  // of the receivers after the first
  static constexpr size_t kFieldsInVersion1 = 14;
  static constexpr size_t kFieldsInVersion2 = 15;
  SIDELINK_FIELDS(at, car, relay, direction, fate, arrival, in_spike, bytes, kind, stream, packets, receivers,
                  exchange, entries, report, further_exchanges)

  // In a datagram to or from the sender.
  std::optional<uint16_t> exchange_of(CarId receiver) const {
    const auto index = static_cast<size_t>(std::ranges::find(receivers, receiver) - receivers.begin());
    if (index == receivers.size() || index > further_exchanges.size()) return {};
    return index == 0 ? exchange : further_exchanges[index - 1];
  }

  std::optional<uint16_t> report_number() const {
    return kind == CellularKind::kHeartbeat && exchange ? exchange : report;
  }
};

}  // namespace sidelink::lab::record
