#include "media/decoding/jpeg_depacketiser.h"

#include "base/frame.h"

namespace sidelink::media {
namespace {

constexpr uint8_t kWithRestarts = 64;
constexpr uint8_t kOwnTablesMin = 128;
constexpr size_t kTableBytes = 64;

// Tables K.1 and K.2 of ITU-T T.81, in zigzag order. The second ends in 99s.
constexpr std::array<uint8_t, kTableBytes> kLuma{
    16, 11,  12, 14, 12, 10, 16,  14,  13,  14, 18, 17,  16,  19,  24,  40,  26, 24,  22,  22, 24, 49,
    35, 37,  29, 40, 58, 51, 61,  60,  57,  51, 56, 55,  64,  72,  92,  78,  64, 68,  87,  69, 55, 56,
    80, 109, 81, 87, 95, 98, 103, 104, 103, 62, 77, 113, 121, 112, 100, 120, 92, 101, 103, 99};
constexpr std::array<uint8_t, 14> kChroma{17, 18, 18, 24, 21, 24, 47, 26, 26, 47, 99, 66, 56, 66};

Bytes standard_tables(int quality) {
  quality = std::clamp(quality, 1, 99);
  const int percent = quality < 50 ? 5000 / quality : 200 - 2 * quality;
  Bytes tables(kLuma.begin(), kLuma.end());
  ByteWriter(tables).put_bytes(kChroma);
  tables.resize(2 * kTableBytes, 99);
  for (uint8_t& step : tables) step = std::clamp((step * percent + 50) / 100, 1, 255);
  return tables;
}

void put_segment(Bytes& file, uint8_t marker, const Bytes& head, ByteView rest = {}) {
  ByteWriter out(file);
  out.put<uint16_t>(0xff00 | marker);
  out.put(static_cast<uint16_t>(2 + head.size() + rest.size()));
  out.put_bytes(head);
  out.put_bytes(rest);
}

// Sizes are in blocks of 8. Huffman tables are the standard ones, which the decoder knows.
Bytes file_header(uint8_t type, uint8_t width, uint8_t height, ByteView tables, ByteView restart_interval) {
  Bytes file{0xff, 0xd8};
  put_segment(file, 0xdb, {0}, tables.first(kTableBytes));
  put_segment(file, 0xdb, {1},
              tables.subspan(tables.size() >= 2 * kTableBytes ? kTableBytes : 0, kTableBytes));
  if (!restart_interval.empty()) put_segment(file, 0xdd, {}, restart_interval);
  Bytes size{8};
  ByteWriter(size).put<uint16_t>(height * 8);
  ByteWriter(size).put<uint16_t>(width * 8);
  const uint8_t sampling = type % 2 == 0 ? 0x21 : 0x22;
  put_segment(file, 0xc0, size, Bytes{3, 1, sampling, 0, 2, 0x11, 1, 3, 0x11, 1});
  put_segment(file, 0xda, {3, 1, 0, 2, 0x11, 3, 0x11, 0, 63, 0});
  return file;
}

size_t restarts_in(ByteView scan) {
  size_t count = 0;
  for (auto at = std::ranges::find(scan, 0xff); scan.end() - at > 1; at = std::find(at + 1, scan.end(), 0xff))
    count += at[1] >> 3 == 0xd0 >> 3 ? 1 : 0;
  return count;
}

}  // namespace

Result<std::optional<ByteView>> JpegDepacketiser::push(const RtpPacket& packet) {
  ByteReader in(packet.payload);
  const size_t offset = in.get<uint32_t>() & 0xff'ffff;
  const auto [type, quality, width, height] = in.get_array<4>();
  const ByteView restarts = in.get_bytes(type >= kWithRestarts ? 4 : 0);
  if (type % kWithRestarts > 1) return fail("JPEG of type {} is not supported", type);
  if (in.ok() && (width == 0 || height == 0)) return fail("{}", kJpegTooLarge);
  const bool same_time = std::exchange(timestamp_, packet.timestamp) == packet.timestamp;
  const bool continues = inside_picture() && same_time && offset == file_.size() - header_bytes_;
  if (!continues) reset();
  if (offset == 0 && in.ok()) {
    const uint32_t own = quality >= kOwnTablesMin ? in.get<uint32_t>() : 0;
    if (own >> 16 != 0) return fail("JPEG with 16-bit tables is not supported");
    const ByteView tables = in.get_bytes(own);
    if (!tables.empty() || quality != quality_) tables_.assign(tables.begin(), tables.end());
    if (quality < kOwnTablesMin) tables_ = standard_tables(quality);
    quality_ = quality;
    if (tables_.size() < kTableBytes) return fail("a JPEG picture's tables have not come");
    file_ = file_header(type, width, height, tables_, restarts.first(restarts.size() / 2));
    header_bytes_ = file_.size();
    const size_t blocks = size_t{(width + 1U) / 2} * (type % 2 == 0 ? height : (height + 1) / 2);
    const auto interval = ByteReader(restarts).get<uint16_t>();
    restarts_max_ = interval == 0 ? SIZE_MAX : blocks / interval + 1;
  }
  if (file_.empty() || !in.ok()) return fail("withheld a picture with a part missing");
  if (offset > kFrameBytesMax) return fail("a frame is over {} bytes", kFrameBytesMax);
  ByteWriter(file_).put_bytes(in.get_rest());
  ended_ = packet.marker;
  if (!ended_) return std::nullopt;
  // Data beyond a restart marker is skipped without a word by the decoder.
  if (restarts_max_ != SIZE_MAX && restarts_in(ByteView(file_).subspan(header_bytes_)) > restarts_max_)
    return fail("{}", kJpegTooLarge);
  ByteWriter(file_).put<uint16_t>(0xffd9);
  return ByteView(file_);
}

}  // namespace sidelink::media
