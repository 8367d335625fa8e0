// How much of the channel's time datagrams and frames take, on 802.11p at best effort or in slots.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/frame.h"
#include "car/channel/settings.h"
#include "wire/packet.h"

namespace sidelink::car {

class Airtime {
 public:
  explicit Airtime(double rate_mbps)
      : byte_us_(8 / rate_mbps),
        fixed_us_(kAccessUs * std::min(1.0, kNarrowChannelMbps / rate_mbps) + kLinkHeaderBytes * byte_us_),
        on_air_fixed_us_(kPreambleUs + kLinkHeaderBytes * byte_us_) {}

  explicit Airtime(const ChannelSettings& settings) : Airtime(settings.rate_mbps) {
    if (settings.slots) fixed_us_ = on_air_fixed_us_ = Slots::kHeaderBytes * byte_us_;
  }

  // With the usual wait for access.
  Duration of_datagram(size_t bytes) const { return span(fixed_us_ + static_cast<double>(bytes) * byte_us_); }

  // For which a radio sends it.
  Duration on_air(size_t bytes) const {
    return span(on_air_fixed_us_ + static_cast<double>(bytes) * byte_us_);
  }

  // With no wait, and no preamble.
  Duration bare(size_t bytes) const {
    return span((kLinkHeaderBytes + static_cast<double>(bytes)) * byte_us_);
  }

  // Whether full packets that come this far apart can have waited for access. Those that cross a cable, or a
  // radio that has the air to itself, come at the bare rate.
  bool shows_access(Duration spacing) const {
    return spacing > of_datagram(wire::kDatagramBytesMax) - span(fixed_us_ / 2);
  }

  Duration of_frame(double video_bytes) const {
    return span(std::ceil(video_bytes / kPacketVideoBytes) * packet_fixed_us() + video_bytes * byte_us_);
  }

  // At the most, for a piece of a frame. The frame's last packet may be nearly empty.
  Duration on_air_for_piece(double video_bytes, bool first) const {
    const double wrapped = video_bytes + wire::kPieceWrapBytesMax;
    const double packets = wrapped / wire::kPayloadBytesMax + (first ? 1 : 0);
    return span(packets * (on_air_fixed_us_ + kPacketHeadersBytes * byte_us_) + wrapped * byte_us_);
  }

  // The most video that fits, and never less than one packet's. A last packet with little in it is left out,
  // because it is as easily lost as a full one.
  double frame_bytes_in(Duration time) const {
    const double packet_us = packet_fixed_us() + kPacketVideoBytes * byte_us_;
    const double full = std::floor(static_cast<double>(time.count()) / packet_us);
    const double rest_us = static_cast<double>(time.count()) - full * packet_us - packet_fixed_us();
    const double rest_bytes = rest_us / byte_us_ < kPacketVideoBytes / 4 ? 0 : rest_us / byte_us_;
    return std::max(kPacketVideoBytes, full * kPacketVideoBytes + rest_bytes);
  }

 private:
  static constexpr double kAccessUs = 250;          // the idle wait, the mean backoff and the preamble
  static constexpr double kPreambleUs = 48;         // with the last symbol's padding
  static constexpr double kNarrowChannelMbps = 27;  // a faster radio has a wider channel, with shorter waits
  static constexpr double kLinkHeaderBytes = 86;    // with IPv6 and UDP
  static constexpr double kPacketVideoBytes = sidelink::kPacketVideoBytes;
  static constexpr double kPacketWrapBytes = 78;
  static constexpr double kPacketHeadersBytes = 12 + wire::kPacketHeaderBytes + wire::kTagBytes;

  static Duration span(double microseconds) { return Duration{std::llround(microseconds)}; }
  double packet_fixed_us() const { return fixed_us_ + kPacketWrapBytes * byte_us_; }

  double byte_us_;
  double fixed_us_;
  double on_air_fixed_us_;
};

}  // namespace sidelink::car
