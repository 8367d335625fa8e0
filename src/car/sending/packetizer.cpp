#include "car/sending/packetizer.h"

namespace sidelink::car {
namespace {

// The longer a frame is on the air, the likelier it is to meet a fade. Sending its first packet and then
// pausing for the encoder costs more in that way than its head start gains.
constexpr uint16_t kFirstPacketsMin = 2;

}  // namespace

Packetizer::Packetizer(Entropy& entropy) : entropy_(entropy) {
  entropy_.fill(tag_secret_);
  change_key();
}

void Packetizer::change_key() {
  entropy_.fill(stream_key_);
  sealer_.emplace(stream_key_);
}

wire::Key Packetizer::tag_key(CarId receiver) const {
  Bytes name;
  ByteWriter(name).put(receiver);
  const wire::Digest digest = wire::sha256(tag_secret_, name);
  return ByteReader(digest).get_array<sizeof(wire::Key)>();
}

wire::FrameTagger& Packetizer::tagger(CarId receiver) {
  const auto known = std::ranges::find(taggers_, receiver, [](const auto& each) { return each.first; });
  if (known != taggers_.end()) return known->second;
  if (taggers_.size() > kReceiversMax) taggers_.pop_front();
  return taggers_.emplace_back(receiver, tag_key(receiver)).second;
}

void Packetizer::begin(const SourceFrame& frame, std::span<const CarId> receivers) {
  SIDELINK_ASSERT(receivers.size() <= kReceiversMax);
  frame_.label = {frame.number, wire::timestamp_of(frame.capture),
                  static_cast<uint16_t>(frame.number - frame.reference.value_or(frame.number))};
  frame_.pieces.clear();
  receivers_.assign(receivers.begin(), receivers.end());
  piece_starts_.clear();
  packet_count_ = 0;
}

void Packetizer::append(const SourceFrame& piece, ByteView annex) {
  wire::FrameLabel label = frame_.label;
  label.piece = static_cast<uint16_t>(piece_starts_.size());
  const size_t start = piece_starts_.emplace_back(frame_.pieces.size());
  ByteWriter out(frame_.pieces);
  wire::put_piece(
      out, {static_cast<uint8_t>(label.piece), !piece.more, piece.coverage, piece.bytes, {}, {}, annex},
      receivers_.size());
  const size_t tagged_bytes = frame_.pieces.size() - start;
  for (const CarId receiver : receivers_)
    out.put_bytes(tagger(receiver).tag(label, ByteView(frame_.pieces).subspan(start, tagged_bytes)));
}

SealedPackets Packetizer::add(const SourceFrame& piece, ByteView annex) {
  append(piece, annex);
  const size_t rounding = piece.more ? 0 : wire::kPayloadBytesMax - 1;
  const auto count = static_cast<uint16_t>((frame_.pieces.size() + rounding) / wire::kPayloadBytesMax);
  if (piece.more && count < kFirstPacketsMin) return {};
  const wire::FrameLabel& label = frame_.label;
  wire::PacketHeader header{
      label.number, std::exchange(packet_count_, count), count, label.capture, label.reference_distance,
      piece.more};
  SealedPackets made;
  // In full, because the packets point into it.
  made.bytes.reserve((count - header.index) *
                     (wire::kPacketHeaderBytes + wire::kPayloadBytesMax + wire::kTagBytes));
  made.packets.reserve(count - header.index);
  for (; header.index < count; ++header.index) {
    const size_t offset = header.index * wire::kPayloadBytesMax;
    const ByteView payload =
        ByteView(frame_.pieces)
            .subspan(offset, std::min(frame_.pieces.size() - offset, wire::kPayloadBytesMax));
    const auto first = std::ranges::lower_bound(piece_starts_, offset);
    const bool has_start = first != piece_starts_.end() && *first - offset < payload.size();
    header.piece_start = has_start ? static_cast<uint16_t>(*first - offset) : wire::PacketHeader::kNoPiece;

    const size_t start = made.bytes.size();
    ByteWriter out(made.bytes);
    wire::put_packet_header(out, header);
    out.put_bytes(payload);
    sealer_->seal(made.bytes, start, wire::kPacketHeaderBytes, wire::nonce_of(header));
    made.packets.push_back(ByteView(made.bytes).subspan(start));
  }
  if (!piece.more) {
    std::ranges::rotate(recent_, recent_.end() - 1);
    std::swap(frame_, recent_[0] ? *recent_[0] : recent_[0].emplace());
  }
  return made;
}

void Packetizer::add_keys(CarId receiver, wire::Welcome& welcome) {
  welcome.stream_key = stream_key_;
  welcome.tag_key = tag_key(receiver);
  for (std::optional<Recent>& frame : recent_) {
    if (frame) welcome.tags.push_back(tagger(receiver).tag(frame->label, frame->pieces));
  }
}

}  // namespace sidelink::car
