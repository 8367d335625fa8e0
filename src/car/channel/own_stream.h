// This car's stream as the channel sees it: how often its frames come, what they need, and the turn that the
// newest has taken. The driver does not say when a datagram is on the air, so that is reckoned from its size.
#pragma once

#include "car/channel/neighbours.h"
#include "car/channel/true_size.h"

namespace sidelink::car {

class OwnStream {
 public:
  explicit OwnStream(const ChannelSettings& settings)
      : airtime_(settings), in_slots_(settings.slots.has_value()) {}

  // `full_bytes_per_s` is 0 if the source does not declare it. It is never narrowed below
  // `least_bytes_per_s`, or half of that on a full channel. `keeps_true` is as in SourceInfo.
  void set_source(double full_bytes_per_s, bool narrows, double least_bytes_per_s, bool keeps_true);
  // Such a source is first taken to have this rate, and then the one that its frames show.
  void expect_bytes_per_s(double rate);
  void set_viewers(size_t count);  // 0 leaves the last count
  size_t viewers() const { return viewers_; }
  void note_piece(const SourceFrame& piece);
  void note_capture(Instant capture);
  // The next frame is asked for so many bytes, or 0 if it has its full size. If frames come out larger than
  // they are asked to be, the stream claims what they really take.
  void note_asked(size_t bytes, bool begun);

  // Its video may be on the air for that share of the time, so it needs no more.
  void set_limit(double share) { limit_ = share; }
  bool is_over_limit() const;  // even at its smallest

  void set_crowded_out(bool out) {
    crowded_out_ = out;
  }  // other traffic leaves streams only their least room

  // A halved stream sends every second picture.
  void set_halved(bool halved) { halved_ = halved && need().halves(); }
  bool halved() const { return halved_; }
  bool skips(Instant capture);  // once for each picture

  Duration period() const {
    return from_seconds(period_s_ * (halved_ ? 2 : 1));
  }  // between frames that are sent
  double bytes_per_s() const { return full_bytes_per_s_ > 0 ? full_bytes_per_s_ : usual_bytes_per_s_; }
  wire::Need need() const;
  // The size to ask of its frames so that it takes that load, or none if its full rate takes no more.
  std::optional<double> frame_bytes_at(double load) const;
  double lean_frame_bytes() const;  // the least that is asked for, unless the channel is full
  double lean_load() const { return load_of(airtime_.of_frame(lean_frame_bytes())); }
  double least_frame_bytes() const;  // and if it is
  double usual_frame_bytes() const { return bytes_per_s() * period_s_; }
  double true_frame_bytes() const { return std::max(true_size_.bytes(), least_frame_bytes()); }
  bool can_halve() const;
  bool is_lean() const { return narrows_ && keeps_true_; }
  bool narrows() const { return narrows_; }
  Duration expected_length(const SourceFrame& first_piece) const;

  // Writes the turn marks of the video among datagrams that go to the radio now. A frame that begins here was
  // ready at `ready`.
  void mark(std::span<Bytes> datagrams, Instant ready, Instant now);

  // Of the newest frame.
  StreamId stream() const { return stream_; }
  const Turn& turn() const { return turn_; }

 private:
  bool can_squeeze() const;
  double upkeep_load() const;
  Duration limited(Duration each_picture) const;
  Duration smallest() const;
  double load_of(Duration each_picture) const;

  Airtime airtime_;
  bool in_slots_;
  double full_bytes_per_s_ = 0;
  double least_bytes_per_s_ = 0;
  bool narrows_ = false;
  bool keeps_true_ = false;
  std::optional<double> limit_;
  bool crowded_out_ = false;
  bool halved_ = false;
  size_t viewers_ = 2;
  Instant unskipped_ = kLongAgo;  // the last such capture
  double period_s_ = 1.0 / 30;    // the camera's
  double periods_seen_ = 0;
  int odd_intervals_ = 0;  // in a row
  Instant last_capture_ = kLongAgo;
  StreamId stream_{};
  Turn turn_;
  double frame_bytes_ = 0;
  double usual_bytes_per_s_ = 0;
  double sizes_seen_ = 0;
  Duration usual_length_{};
  double asked_bytes_ = 0;  // of the newest frame; 0 if it is not narrowed
  bool begun_ = false;
  TrueSize true_size_{airtime_};
};

}  // namespace sidelink::car
