// One convoy's run, pieced together from its records: the streams as promise 3 defines them, and the story
// of each frame at each receiver. It states facts and passes no judgement; the rules do that.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>
#include <set>
#include <span>

#include "lab/check/channel_use.h"
#include "lab/record/records.h"
#include "lab/record/run_info.h"

namespace sidelink::lab::check {

using record::CellularKind;
using record::Direction;
using record::MeteredDatagram;

inline constexpr Duration kBlankAfter = 200ms;
inline constexpr Duration kBudgetWindow = 10s;

inline bool billed(const MeteredDatagram& datagram) {
  return datagram.fate != record::CellularFate::kUnbilled;
}
inline bool halts(const record::CarFault& fault) {
  using enum record::CarTrouble;
  return fault.trouble == kKilled || fault.trouble == kPaused || fault.trouble == kStalled;
}
inline bool is_grant(const MeteredDatagram& datagram) {
  return datagram.kind == CellularKind::kUpload || datagram.kind == CellularKind::kRelease;
}
inline bool is_repair(const MeteredDatagram& datagram) {
  return is_grant(datagram) || datagram.kind == CellularKind::kRepair;
}

// What was done about one packet for one receiver, beyond its first transmission.
struct PacketStory {
  Instant asked = kNever;                                // on either link
  Instant heard = kNever;                                // when a request first reached the sender
  const record::DirectMessage* first_request = nullptr;  // on the direct link
  Instant resend_arrival = kNever;
  absl::InlinedVector<const MeteredDatagram*, 1> grants;
  absl::InlinedVector<const MeteredDatagram*, 1> repairs;

  Instant repair_arrival() const;
};

// One frame at one receiver. An instant is kNever for what did not happen.
struct FrameAtReceiver {
  CarId receiver{};
  const record::DirectReception* reception = nullptr;  // null: nothing of the frame was on the air
  std::map<uint16_t, PacketStory> stories;
  Instant shown = kNever;
  Instant whole_first_sent = kNever;  // by first transmissions alone
  Instant whole_direct = kNever;      // with resends
  Instant whole = kNever;             // with repairs too
  Instant decodable_direct = kNever;  // whole_direct, and so were its references
  Instant decodable = kNever;

  bool in_burst() const { return reception != nullptr && reception->in_burst; }
  Instant original_arrival(uint16_t packet) const;
  // The packets whose first transmission had not arrived by then.
  std::vector<uint16_t> missing_at(Instant at) const;
};

struct Stream;

struct Frame {
  const record::Captured* captured = nullptr;
  Stream* stream = nullptr;
  const Frame* reference = nullptr;
  const record::DirectFrame* sent = nullptr;
  const record::SizeAsked* asked = nullptr;    // null: the usual size
  const record::Narrowed* narrowed = nullptr;  // null: the whole picture
  absl::InlinedVector<FrameAtReceiver, kReceiversMax> deliveries;

  Instant capture() const { return captured->at; }
  Instant deadline() const { return captured->at + kFrameDeadline; }
  bool shrunk() const { return asked != nullptr && asked->smaller; }  // by the sender's choice
  uint32_t bytes_sent() const { return sent != nullptr ? captured->bytes : 0; }
  const FrameAtReceiver& delivery(CarId receiver) const;  // an empty one, if there is none
};

// A time for which one receiver wanted one stream.
struct Viewing {
  CarId receiver{};
  const Stream* stream = nullptr;
  Instant from;
  Instant until;
  std::span<const Frame> frames;  // those due
  Instant first_shown = kNever;
  Instant closed = kNever;         // when the receiver asked to stop
  std::vector<Instant> skipped{};  // the captures in it of which no frame was made
};

struct Stream {
  CarId sender{};
  double floor_bytes_per_s = 0;
  bool chained = false;
  bool yielded = false;  // it ended by giving up its place on a full channel
  // Never empty. With those that were captured and not sent, as while nobody watched.
  std::vector<Frame> frames;
  std::vector<const MeteredDatagram*> cellular;  // that it pays for, in the order sent
  std::vector<Viewing> viewings;
  const Frame* first_sent = nullptr;
  const Frame* last_sent = nullptr;

  // Of frames that were sent, if any were.
  Instant first_capture() const { return (first_sent != nullptr ? *first_sent : frames.front()).capture(); }
  Instant last_capture() const { return (last_sent != nullptr ? *last_sent : frames.back()).capture(); }

  // The frames captured in (from, until].
  std::span<const Frame> frames_in(Instant from, Instant until) const;
};

// One packet that a datagram carries or releases.
struct PacketName {
  const Frame* frame = nullptr;
  uint16_t index = 0;
};

class Convoy {
 public:
  Convoy(const record::RunInfo& run, uint32_t number, record::ConvoyRecords records);
  Convoy(const Convoy&) = delete;
  Convoy& operator=(const Convoy&) = delete;

  template <typename Kind>
  const std::vector<Kind>& all() const {
    return records_.all<Kind>();
  }

  const record::RunInfo& run() const { return run_; }
  const record::ConvoyInfo& info() const { return run_.convoys[number_]; }
  const record::GroupInfo& group() const { return run_.groups[info().group]; }
  const ChannelUse& channel() const { return channel_; }
  const std::deque<Stream>& streams() const { return streams_; }

  // Billed datagrams that name no stream of their car's.
  const std::vector<const MeteredDatagram*>& unclaimed() const { return unclaimed_; }

  // The sender's last frame with that number, of those captured by then. Null if there is none.
  const Frame* find_frame(CarId sender, FrameNumber number, Instant at) const;
  const Frame* find_frame(StreamId id, FrameNumber number, Instant at) const {  // of those that were sent
    return frame_named(id, number, at);
  }

  // Empty if the datagram names anything but packets that were sent.
  std::vector<PacketName> packets_of(const MeteredDatagram& datagram) const;

  // The first fault of the car's that overlaps the span and stops it running, or null.
  const record::CarFault* halt_of(CarId car, Instant from, Instant until) const;

  // As "car 14 (convoy 3, position 1)": its number in the ledger, and then its place in the scenario.
  std::string name_of(CarId car) const;

 private:
  using Beginnings = std::set<const record::Captured*>;

  void find_streams(const Beginnings& beginnings);
  Beginnings find_unwatched_ends() const;
  Beginnings find_yields() const;
  void cut_streams(CarId car, const Beginnings& beginnings);
  void index_frames();
  void place_video();
  void find_viewings();
  void open_viewings(CarId receiver, CarId sender, Instant from, Instant until);
  void place_direct_messages();
  void place_cellular();
  void place_shown();

  Frame* frame_at(CarId sender, FrameNumber number, Instant at) const;
  Frame* frame_named(StreamId id, FrameNumber number, Instant at) const;
  Stream* stream_named(StreamId id, Instant at) const;
  bool belongs_to(const Stream& stream, CarId car, Instant at) const;

  template <typename Visit>
  void for_each_packet(StreamId id, std::span<const record::PacketRange> ranges, Instant at,
                       Visit visit) const;

  const record::RunInfo& run_;
  const uint32_t number_;
  const record::ConvoyRecords records_;
  ChannelUse channel_{all<record::Claimed>(), all<record::Crowd>()};
  std::deque<Stream> streams_;
  absl::flat_hash_map<std::pair<CarId, FrameNumber>, absl::InlinedVector<Frame*, 1>> frames_;
  // The sender does not decide where streams end, so a name on the wire may cover several, or share one.
  absl::flat_hash_map<StreamId, std::vector<Stream*>> streams_by_name_;
  absl::flat_hash_map<std::pair<CarId, CarId>, Instant> first_watched_;  // by receiver and sender
  std::vector<const MeteredDatagram*> unclaimed_;
};

}  // namespace sidelink::lab::check
