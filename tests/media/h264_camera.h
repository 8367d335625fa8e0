// A camera for tests: real H.264 from ffmpeg, packetised as cameras good and bad do it.
#pragma once

#include <absl/strings/escaping.h>

#include "base/hash.h"
#include "media/rtp/rtp.h"
#include "media/scratch.h"
#include "media/syntax/h264.h"

namespace sidelink::media {

using Units = std::vector<Bytes>;

inline bool is_slice(ByteView unit) { return h264::type_of(unit[0]) <= h264::UnitType::kKeySlice; }

inline bool is_parameter_set(ByteView unit) {
  return h264::type_of(unit[0]) == h264::UnitType::kSps || h264::type_of(unit[0]) == h264::UnitType::kPps;
}

inline Bytes annex_b(const Units& units) {
  Bytes bytes;
  for (const Bytes& unit : units) h264::append_unit(bytes, unit);
  return bytes;
}

// Forty frames, of which every tenth is a key frame.
inline std::vector<Units> encode_h264(const std::string& options = "slices=1") {
  const Scratch scratch;
  run_ffmpeg({"-f", "lavfi", "-i", "testsrc2=s=256x144:r=30,noise=alls=30:allf=t", "-frames:v", "40",
              "-preset", "veryfast", "-qp", "24", "-threads", "1", "-x264-params",
              "aud=1:keyint=10:scenecut=0:bframes=0:" + options, scratch.path("a.h264")});
  const Bytes stream = scratch.read("a.h264");
  std::vector<Units> frames;
  for (const ByteView unit : h264::split_units(stream)) {
    if (h264::type_of(unit[0]) == h264::UnitType::kDelimiter)
      frames.emplace_back();
    else
      frames.back().emplace_back(unit.begin(), unit.end());
  }
  return frames;
}

// The pixel hash of each picture that ffmpeg decodes. Any damage that it notices fails the test.
inline std::vector<uint64_t> decode_h264(ByteView stream) {
  constexpr size_t kPictureBytes = 256 * 144 * 3 / 2;
  const Scratch scratch;
  run_ffmpeg({"-xerror", "-err_detect", "explode", "-i", scratch.write("a.h264", stream), "-fps_mode",
              "passthrough", scratch.path("a.yuv")});
  const Bytes pixels = scratch.read("a.yuv");
  std::vector<uint64_t> hashes;
  for (ByteReader in(pixels); in.remaining() > 0;)
    hashes.push_back(content_hash(in.get_bytes(kPictureBytes)));
  return hashes;
}

inline std::string sdp_of(const Units& key_frame) {
  const auto base64 = [](const Bytes& unit) {
    return absl::Base64Escape(std::string(unit.begin(), unit.end()));
  };
  return fmt::format(
      "\xef\xbb\xbfv=0\r\n\r\nm=video 5004 RTP/AVP 96\r\na=fmtp:96 sprop-parameter-sets={},{}; x=1\r\n",
      base64(key_frame[0]), base64(key_frame[1]));
}

enum class Markers : uint8_t { kRight, kNone, kEveryUnit, kAlsoOnSps };

struct Sent {
  size_t frame;
  Instant at;
  Bytes datagram;
};

// As if the camera had left out the missing packets before it numbered them.
inline std::vector<Sent> renumbered(std::vector<Sent> sent) {
  for (uint16_t sequence = 0; Sent & each : sent) {
    RtpPacket packet = *parse_rtp(each.datagram);
    packet.sequence = sequence++;
    each.datagram = write_rtp(packet);
  }
  return sent;
}

// Without all from that frame's last packet up to the next frame's last.
inline std::vector<Sent> spliced(std::vector<Sent> sent, size_t frame) {
  const auto last_of = [&](size_t each) { return std::ranges::find(sent, each + 1, &Sent::frame) - 1; };
  sent.erase(last_of(frame), last_of(frame + 1));
  return renumbered(std::move(sent));
}

// Its counters start just below their wrap.
struct H264Camera {
  static constexpr Duration kInterval = 33'333us;
  Markers markers = Markers::kRight;
  size_t payload_max = 400;
  uint32_t ssrc = 0xcafe;
  uint16_t sequence = 65'500;
  bool h265 = false;
  uint32_t ticks_between_units = 0;
  uint32_t ticks_per_frame = 3000;

  std::vector<Sent> send(const std::vector<Units>& frames, Instant start = {}) {
    std::vector<Sent> sent;
    for (size_t n = 0; n < frames.size(); ++n) {
      Instant at = start + static_cast<int>(n) * kInterval;
      for (const Bytes& unit : frames[n]) {
        const bool marked =
            markers == Markers::kEveryUnit || (markers != Markers::kNone && &unit == &frames[n].back()) ||
            (markers == Markers::kAlsoOnSps && h264::type_of(unit[0]) == h264::UnitType::kSps);
        const Units payloads = fragments(unit);
        for (const Bytes& payload : payloads)
          sent.push_back({n, std::exchange(at, at + 10us),
                          write_rtp({.marker = marked && &payload == &payloads.back(),
                                     .payload_type = 96,
                                     .sequence = sequence++,
                                     .timestamp = static_cast<uint32_t>(ticks_per_frame * n - 20'000 +
                                                                        ticks_between_units *
                                                                            (&unit - frames[n].data())),
                                     .ssrc = ssrc,
                                     .payload = payload})});
      }
    }
    return sent;
  }

  Units fragments(const Bytes& unit) const {
    if (unit.size() <= payload_max) return {unit};
    Units payloads;
    const Bytes header =
        h265 ? Bytes{49 << 1, unit[1], static_cast<uint8_t>(unit[0] >> 1)}
             : Bytes{static_cast<uint8_t>((unit[0] & 0xe0) | 28), static_cast<uint8_t>(unit[0] & 0x1f)};
    const size_t flags = header.size() - 1;
    for (ByteReader in(ByteView(unit).subspan(flags)); in.remaining() > 0;) {
      payloads.push_back(header);
      ByteWriter(payloads.back())
          .put_bytes(in.get_bytes(std::min(in.remaining(), payload_max - header.size())));
    }
    payloads.front()[flags] |= 0x80;
    payloads.back()[flags] |= 0x40;
    return payloads;
  }
};

}  // namespace sidelink::media
