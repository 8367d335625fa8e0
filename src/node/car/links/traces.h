// Turns what a car's links carried into traces that a scenario can replay. It sees only datagrams and their
// times, and gives back text to append to files; it does no I/O.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "wire/cellular.h"

namespace sidelink::node {

// One watched stream's losses. The air is sampled only while a frame's packets are on it, so their pattern of
// losses is repeated until the next frame: that keeps the loss rate, the length of fades, and the share of
// frames that are hit.
class DirectTrace {
 public:
  explicit DirectTrace(Duration packet_time) : packet_time_(packet_time) {}

  void on_packet(const wire::PacketHeader& header);
  std::string take_rows(bool last);

 private:
  struct Frame {
    wire::Timestamp capture{};
    std::vector<bool> arrived;
  };

  bool believes(const wire::PacketHeader& header);
  void write_oldest();
  void write_row(Duration time, bool lost);

  Duration packet_time_;
  std::optional<FrameNumber> first_;
  std::optional<wire::PacketHeader> doubted_;
  std::map<uint32_t, Frame> frames_;  // by distance from the first; they wait here for overtaken packets
  Duration time_{};                   // of the oldest in frames_
  Duration row_time_ = Duration::min();
  bool row_lost_ = false;
  std::string rows_;
};

// One leg's delay, as half of each heartbeat's round trip.
class CellularTrace {
 public:
  void on_sent(ByteView datagram, Instant at);
  void on_received(ByteView datagram, Instant at);
  std::string take_rows() { return std::exchange(rows_, {}); }

 private:
  struct Probe {
    StreamId stream{};
    uint16_t counter = 0;
    Instant sent = kNever;
  };

  std::array<Probe, 16> probes_;
  size_t probes_sent_ = 0;
  Instant row_at_ = kNever;
  Duration time_{};
  std::string rows_;
};

}  // namespace sidelink::node
