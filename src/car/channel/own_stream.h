// This car's stream as the channel sees it: how often its frames come, what they need, and the turn that the
// newest has taken. The driver does not say when a datagram is on the air, so that is reckoned from its size.
#pragma once

#include "car/channel/airtime.h"
#include "car/channel/neighbours.h"

namespace sidelink::car {

class OwnStream {
 public:
  explicit OwnStream(const ChannelSettings& settings) : airtime_(settings) {}

  // `full_bytes_per_s` is 0 if the source does not declare it. It is never narrowed below
  // `least_bytes_per_s`, nor below one packet a frame.
  void set_source(double full_bytes_per_s, bool narrows, double least_bytes_per_s);
  // Such a source is first taken to have this rate, and then the one that its frames show.
  void expect_bytes_per_s(double rate);
  void note_piece(const SourceFrame& piece);
  void note_capture(Instant capture);
  // That picture's share of the channel is so many bytes, or 0 if it has its full size. False if earlier
  // frames have taken that share too, so that it should be skipped. If the source does not keep to its share
  // even so, the stream claims what it really takes.
  bool allow(Instant capture, size_t bytes);

  Duration period() const { return from_seconds(period_s_); }
  double bytes_per_s() const { return full_bytes_per_s_ > 0 ? full_bytes_per_s_ : usual_bytes_per_s_; }
  wire::Need need() const;
  wire::Need need_if_obedient() const;
  // The rate at which it takes that load, or none if its full rate takes no more.
  std::optional<double> bytes_per_s_at(double load) const;
  Duration expected_length(const SourceFrame& first_piece) const;

  // Writes the turn marks of the video among datagrams that go to the radio now. A frame that begins here was
  // ready at `ready`.
  void mark(std::span<Bytes> datagrams, Instant ready, Instant now);

  // Of the newest frame.
  StreamId stream() const { return stream_; }
  const Turn& turn() const { return turn_; }

 private:
  double least_frame_bytes() const;
  double load_of(double frame_bytes) const;

  Airtime airtime_;
  double full_bytes_per_s_ = 0;
  double least_bytes_per_s_ = 0;
  bool narrows_ = false;
  double period_s_ = 1.0 / 30;
  double periods_seen_ = 0;
  Instant last_capture_ = kLongAgo;
  StreamId stream_{};
  Turn turn_;
  double frame_bytes_ = 0;
  double usual_bytes_per_s_ = 0;
  double sizes_seen_ = 0;
  Duration usual_length_{};
  Duration allowed_{};    // on the air, for the newest picture; 0 if it is not narrowed
  Duration taken_{};      // since then
  double arrears_ = 0;    // in such allowances
  double excess_ = 0;     // the share by which frames lately exceeded them
  double oversized_ = 0;  // the share of recent frames that had any
};

}  // namespace sidelink::car
