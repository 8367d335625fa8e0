// One car's side of a shared channel, among made-up neighbours.
#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "car/channel/shared_channel.h"

namespace sidelink::car {

using wire::Standing;

inline constexpr Duration kPeriod = 33'333us;
inline constexpr double kFullRate = 500'000;
inline constexpr StreamId kOwn{63};
inline constexpr wire::Need kUsualNeed{0.0926, 0.32, kPeriod};
inline constexpr uint32_t kPlaces = 7;

// A whole frame.
inline Bytes video_packet(StreamId stream) {
  Bytes datagram = wire::begin_direct(wire::Kind::kVideo, stream);
  ByteWriter packet(datagram);
  wire::put_packet_header(packet, {.count = 1});
  packet.put_bytes(Bytes(500));
  return datagram;
}

class Sharing : public testing::Test {
 protected:
  Sharing() { channel.set_source(kFullRate, true); }

  // Cars from 1 on, each with the stream of its own number.
  void hear_offers(uint32_t first, uint32_t count, Standing standing, Duration age = {},
                   const wire::Need& need = kUsualNeed) {
    for (uint32_t car = first; car < first + count; ++car)
      channel.note_offer(CarId{car}, StreamId{car}, {standing, age, need}, now, now);
  }

  void hear_video(StreamId stream, const wire::TurnMark& mark) {
    channel.overhear({.kind = wire::Kind::kVideo, .stream = stream, .mark = mark}, now);
  }

  void send_frame() {
    std::vector<Bytes> out{video_packet(kOwn)};
    channel.pass(out, 0, now);
  }

  // Somebody wants the stream throughout, and it is sent whenever it may be.
  void run(Duration span, const std::function<void()>& neighbours) {
    for (const Instant until = now + span; now < until; now += kPeriod) {
      neighbours();
      channel.note_picture(now, now);
      channel.note_wanted(now);
      if (channel.has_place()) send_frame();
    }
  }

  // For how long a whole frame that is ready now waits, while `meanwhile` is called every 100 us.
  Duration wait_of_frame(const std::function<void()>& meanwhile = [] {}) {
    const Instant ready = now;
    if (!channel.hold({.capture = now - 4ms, .bytes = Bytes(5000)}, 0, now)) return {};
    for (; !channel.take_piece(now); now += 100us) meanwhile();
    return now - ready;
  }

  double fair_mbps() const { return channel.fair_bytes_per_s(now).value_or(kFullRate) * 8 / 1e6; }

  Instant now{1h};
  SharedChannel channel{{}, 1};
};

using KnownBugOfSharing = Sharing;

}  // namespace sidelink::car
