// No parser may crash, and what one accepts must survive being written and read again.
#include "base/result.h"
#include "fuzz/targets.h"
#include "ledger/replica/message.h"
#include "wire/attach.h"
#include "wire/backhaul.h"
#include "wire/joining.h"

namespace sidelink::test {
namespace {

using namespace wire;

// `tail_bytes` is what a reader expects after the fields, and its writer leaves to the caller.
template <typename Parse, typename Put>
size_t round_trip(ByteView input, Parse parse, Put put, size_t tail_bytes = 0) {
  const auto written = [&](const auto& message) {
    Bytes bytes;
    ByteWriter out(bytes);
    put(out, message);
    bytes.resize(bytes.size() + tail_bytes);
    return bytes;
  };
  const auto first = parse(input);
  if (!first) return 0;
  const Bytes bytes = written(*first);
  const auto second = parse(bytes);
  SIDELINK_ASSERT(second && written(*second) == bytes);
  return 1;
}

template <auto Get>
auto whole(ByteView input) {
  ByteReader in(input);
  auto message = Get(in);
  return in.ok() ? std::optional(message) : std::nullopt;
}

size_t parse_as_body(ByteView body) {
  const auto encoded = [](ByteWriter& out, const auto& message) { out.put_bytes(encode(message)); };
  size_t accepted =
      round_trip(body, parse_feedback, put_feedback, kTagBytes) +
      round_trip(body, parse_notice, put_notice, kTagBytes) +
      round_trip(body, parse_packet, put_packet_header, body.size() - kPacketHeaderBytes) +
      round_trip(body, parse_release, put_release) + round_trip(body, parse_attach, put_attach) +
      round_trip(body, parse_welcome, encoded) + round_trip(body, whole<get_link_status>, put_link_status) +
      round_trip(body, whole<get_credential>, put_credential) + round_trip(body, ledger::decode, encoded);
  accepted += round_trip(body, parse_upload, [](ByteWriter& out, const Upload& upload) {
    put_upload(out, upload.grant, upload.packet);
  });
  accepted += round_trip(body, parse_piece, [](ByteWriter& out, const Piece& piece) {
    put_piece(out, piece, piece.tags.size() / kTagBytes);
    out.put_bytes(piece.tags);
  });
  for (const Kind kind : {Kind::kHeartbeat, Kind::kProbeUp, Kind::kAnswerUp}) {
    accepted += round_trip(
        body, [=](ByteView bytes) { return parse_up_message({.kind = kind, .body = bytes}); },
        [](ByteWriter& out, const UpMessage& message) { put_message(out, {}, message); });
  }
  for (const Kind kind : {Kind::kReply, Kind::kProbeDown, Kind::kAnswerDown}) {
    accepted += round_trip(
        body, [=](ByteView bytes) { return parse_down_message({.kind = kind, .body = bytes}); },
        [](ByteWriter& out, const DownMessage& message) { put_message(out, message); });
  }
  return accepted;
}

}  // namespace

size_t fuzz_parsers(ByteView input) {
  size_t accepted = parse_as_body(input.first(std::min(input.size(), kDatagramBytesMax)));
  if (parse_offer(input)) ++accepted;
  if (const auto datagram = parse_direct(input)) accepted += 1 + parse_as_body(datagram->body);
  if (const auto datagram = parse_cellular(input)) accepted += 1 + parse_as_body(datagram->body);
  if (const auto datagram = parse_backhaul(input)) accepted += 1 + parse_as_body(datagram->body);
  return accepted;
}

}  // namespace sidelink::test
