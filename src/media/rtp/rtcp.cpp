#include "media/rtp/rtcp.h"

#include <algorithm>

namespace sidelink::media {
namespace {

constexpr uint8_t kVersion = 2;
constexpr uint32_t kLostMax = 0x7f'ffff;

enum class Rtcp : uint8_t {
  kFirst = 192,
  kSenderReport = 200,
  kReceiverReport = 201,
  kDescription = 202,
  kFeedback = 206,
  kLast = 223
};

void put_packet(Bytes& compound, Rtcp type, uint8_t count, uint32_t ssrc_own, ByteView body) {
  ByteWriter out(compound);
  out.put<uint8_t>(kVersion << 6 | count);
  out.put(type);
  out.put(static_cast<uint16_t>(1 + body.size() / 4));
  out.put(ssrc_own);
  out.put_bytes(body);
}

Bytes report_block(const Reception& reception, Instant now) {
  using ReportDelay = std::chrono::duration<int64_t, std::ratio<1, 65'536>>;
  const std::optional<SenderReport>& last = reception.report_last;
  Bytes block;
  ByteWriter out(block);
  out.put(reception.ssrc);
  out.put(std::min(reception.lost, kLostMax));  // after a recent share of 0
  out.put(reception.sequence_highest);
  out.put<uint32_t>(0);  // jitter
  out.put(static_cast<uint32_t>(last ? last->wall >> 16 : 0));
  out.put(static_cast<uint32_t>(last ? std::chrono::floor<ReportDelay>(now - last->arrived).count() : 0));
  return block;
}

}  // namespace

bool is_rtcp(ByteView datagram) {
  return datagram.size() >= 2 && Rtcp{datagram[1]} >= Rtcp::kFirst && Rtcp{datagram[1]} <= Rtcp::kLast;
}

std::optional<SenderReport> parse_sender_report(ByteView datagram, Instant arrived) {
  for (ByteReader in(datagram); in.remaining() > 0 && in.get<uint8_t>() >> 6 == kVersion;) {
    const Rtcp type{in.get<uint8_t>()};
    ByteReader body(in.get_bytes(size_t{4} * in.get<uint16_t>()));
    const SenderReport report{body.get<uint32_t>(), body.get<uint64_t>(), body.get<uint32_t>(), arrived};
    if (type == Rtcp::kSenderReport && body.ok()) return report;
  }
  return std::nullopt;
}

Bytes write_receiver_report(uint32_t ssrc_own, const std::optional<Reception>& reception, Instant now) {
  // A CNAME item, the end of the list, and padding to a whole word.
  constexpr std::array<uint8_t, 12> kName{1, 8, 's', 'i', 'd', 'e', 'l', 'i', 'n', 'k', 0, 0};
  Bytes compound;
  put_packet(compound, Rtcp::kReceiverReport, reception ? 1 : 0, ssrc_own,
             reception ? report_block(*reception, now) : Bytes{});
  put_packet(compound, Rtcp::kDescription, 1, ssrc_own, kName);
  return compound;
}

Bytes write_key_request(uint32_t ssrc_own, uint32_t ssrc_source) {
  constexpr uint8_t kPictureLoss = 1;
  Bytes source;
  ByteWriter(source).put(ssrc_source);
  Bytes compound = write_receiver_report(ssrc_own, std::nullopt, {});
  put_packet(compound, Rtcp::kFeedback, kPictureLoss, ssrc_own, source);
  return compound;
}

}  // namespace sidelink::media
