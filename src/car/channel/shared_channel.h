// Makes one car a good neighbour on a radio channel that other streams use too. It stands between the car's
// protocol and its radio, and works from what it overhears: no driver, leader or relay is involved.
//
// It holds a frame until its turn and other datagrams until a gap between turns, says how large frames may
// be, and whether the stream may be sent at all. While it hears no other stream, no frame waits.
#pragma once

#include <deque>

#include "base/random.h"
#include "base/trouble.h"
#include "car/channel/air_gauge.h"
#include "car/channel/own_stream.h"
#include "car/channel/place.h"
#include "car/channel/settings.h"
#include "car/channel/short_messages.h"
#include "car/channel/slot_plan.h"
#include "car/channel/station_limit.h"
#include "car/channel/turns.h"
#include "wire/direct.h"

namespace sidelink::car {

class SharedChannel {
 public:
  struct Piece {
    SourceFrame frame;
    uint8_t index = 0;
    Instant ready;
  };

  SharedChannel(const ChannelSettings& settings, uint64_t seed) : settings_(settings), jitter_(seed) {}
  SharedChannel(const SharedChannel&) = delete;
  SharedChannel& operator=(const SharedChannel&) = delete;

  // What the car hears. The offer's signature has been checked.
  void note_listening(Instant now) {  // it has heard nothing of what came before
    if (settings_.listens_first) place_.note_listening(now);
  }
  void note_offer(CarId car, StreamId stream, const wire::Claim& claim, Instant signed_at, Instant arrived);
  // Nobody yields to a sender that is too weak to be heard, so its viewers repeat the offers of an overdue
  // stream that is first in the queue. Those concern only the cars that hear a stream which it names.
  bool needs_repeating(StreamId stream, Instant now) const;
  void note_repeated(CarId car, StreamId stream, const wire::Claim& claim, Instant signed_at,
                     Instant arrived);
  void overhear(const wire::DirectDatagram& datagram, Instant arrived);
  void note_sightings(std::span<const wire::Sighting> sightings, Instant sent);
  std::vector<wire::Sighting> sightings(StreamId watched, Instant now) {
    return neighbours_.sightings(watched, now);
  }

  // The car's own stream. The source is described as for OwnStream.
  void set_source(double full_bytes_per_s, bool narrows, double least_bytes_per_s = 0,
                  bool keeps_true = false) {
    own_.set_source(full_bytes_per_s, narrows && settings_.shared, least_bytes_per_s, keeps_true);
    place_.set_lean(own_.is_lean());
  }
  void expect_bytes_per_s(double rate) { own_.expect_bytes_per_s(rate); }
  void set_viewers(size_t count) { own_.set_viewers(count); }
  void note_piece(const SourceFrame& piece) { own_.note_piece(piece); }  // each one, sent or not
  void note_picture(Instant capture, Instant now);                       // each one, sent or not
  // Its stream has not ended by that picture, so it keeps its place even if its frames are too late to be
  // sent.
  void note_going_on(Instant capture) { place_.note_going_on(capture); }
  void set_wish(wire::Wish wish) { place_.set_wish(wish); }
  void note_wanted(Instant now) { place_.note_wanted(own_.need(), now); }
  void leave(Instant now) { place_.leave(now); }  // its place, or the queue
  void note_offered(StreamId stream) { place_.note_offered(stream); }
  wire::Wish wish() const { return place_.wish(); }
  wire::Standing standing() const { return place_.standing(); }
  bool has_place() const { return place_.usable(); }
  std::optional<double> fair_bytes_per_s(Instant now) const;  // none: its full rate
  // Once for each picture of a stream that has begun. On a full channel it may be every second one.
  bool skips(Instant capture);
  bool halved() const { return own_.halved(); }
  // Of the next frame; 0 for its full size. Until its stream has `begun`, each is a key frame.
  void note_asked(size_t bytes, bool begun = true) { own_.note_asked(bytes, begun); }
  void note_damage(FrameNumber frame);  // a receiver has asked for a part of it
  // How much later a triggered camera should take its next picture, so that no frame waits. Negative: sooner.
  Duration capture_shift(Instant now) const;
  Duration period() const { return own_.period(); }
  wire::Claim claim(Instant now) const;
  SenderTrouble trouble() const;

  // False if the car's limit has no room for the piece, or had none for an earlier one of its frame.
  bool has_airtime_for(const SourceFrame& piece, uint8_t index, Instant now);
  // Drops the datagrams for which that limit has no room.
  void keep_to_limit(std::vector<Bytes>& datagrams, Instant now);

  // True if the piece has to wait for its turn, and has been kept. take_piece() gives it back.
  bool hold(const SourceFrame& piece, uint8_t index, Instant now);
  std::optional<Piece> take_piece(Instant now, bool at_once = false);
  bool holds_pieces() const { return !pieces_.empty(); }  // then no later piece may go before them
  void drop_pieces();
  // The frame before that one had a late turn, so a queue at the radio does not show that the radio is slow.
  bool in_late_turn(Instant capture) const;

  // Whether that ration has room for one more message of that sort. It always has on a channel that is not
  // crowded.
  bool admits(Sort sort, Ration& ration, Instant now);
  // For how long a request may wait for a gap.
  Duration request_wait_max(Instant now) const;
  // If so, the wait is over. Otherwise it says when to ask again.
  bool gap_has_come(GapWait& wait, Instant now);
  // For a datagram that does not age. True if it has been kept for a gap, or an equal one already has.
  bool keep_for_gap(const Bytes& datagram, Duration wait_max, Instant now);

  // Takes the datagrams from `first` on that the protocol has just made. It marks video, and adds those that
  // were kept, if their gap has come.
  void pass(std::vector<Bytes>& datagrams, size_t first, Instant now);
  Instant next_wakeup() const {
    return std::min({turn_at_, kept_wait_.at, slot_plan_ ? slot_plan_->next_wakeup() : kNever});
  }

  // For a receiver. Until frame_due(), its sender's next frame may only be waiting for its turn.
  Instant frame_due(StreamId stream, Instant now) const;
  // Whether a datagram of ours could collide with a frame whose packets come that far apart.
  bool could_collide(Duration spacing, Instant now) const;
  Instant next_gap(Instant now);                                       // for routine feedback
  uint32_t frames_per_feedback(Duration interval, Instant now) const;  // of frames that come so far apart
  Instant complaints_due() const;  // from the receivers that lack our newest frame
  bool is_crowded(Instant now) const { return streams_on_air(now) > 1; }
  bool hears_offers(Instant now) const;

  AirGauge& air() { return air_; }
  ChannelStatus status(Instant now) const;

 private:
  void review_room(Instant now);
  void review_halving(Instant now);
  std::optional<double> fair_frame_bytes(Instant now) const;
  bool is_alone(Instant now) const;
  void note_video(StreamId stream, const wire::TurnMark& mark, Instant arrived);
  void measure_latency(const wire::Sighting& own, Instant sent);
  size_t streams_on_air(Instant now) const { return neighbours_.count_on_air(now) + (has_place() ? 1 : 0); }
  Instant steadied(Instant ready) const;
  Instant start_for(const SourceFrame& frame, Instant ready, Instant now) const;
  void mark_video(std::span<Bytes> datagrams, Instant now);
  Instant gap_within(Instant now, Instant latest);  // now, if this is one
  Duration draw(Duration most);

  ChannelSettings settings_;
  OwnStream own_{settings_};
  AirGauge air_{settings_};
  std::optional<SlotPlan> slot_plan_{settings_.slots};
  std::optional<StationLimit> limit_{settings_.station_share};
  SeededEntropy jitter_;
  Neighbours neighbours_;
  Place place_{neighbours_, settings_.share};

  double foreign_load_ = 0;
  Instant room_reviewed_at_ = kLongAgo;
  Instant pressed_since_ = kNever;  // by other traffic
  Instant halving_needed_at_ = kLongAgo;
  bool frame_over_limit_ = false;
  Duration video_paid_{};  // to the limit, and not yet sent
  bool latency_measured_ = false;
  FrameNumber damaged_frame_ = 0;  // the newest
  double damaged_share_ = 0;       // of recent frames

  bool waited_ = false;     // the newest frame had to
  Instant ready_ = kNever;  // of a frame that has waited, and is about to be passed
  std::deque<Piece> pieces_;
  Instant turn_at_ = kNever;
  std::vector<Bytes> kept_;
  GapWait kept_wait_;
  uint64_t dropped_ = 0;
};

}  // namespace sidelink::car
