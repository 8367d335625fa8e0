#include "car/sending/packetizer.h"

namespace sidelink::car {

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

Packetizer::Packets Packetizer::seal(const SourceFrame& frame, std::span<const CarId> receivers) {
  SIDELINK_ASSERT(receivers.size() <= kReceiversMax);
  wire::PacketHeader header{frame.number, 0, static_cast<uint16_t>(wire::packet_count(frame.bytes.size())),
                            wire::stamp(frame.capture),
                            static_cast<uint16_t>(frame.number - frame.reference.value_or(frame.number))};
  std::ranges::rotate(recent_, recent_.end() - 1);
  Recent& newest = recent_[0] ? *recent_[0] : recent_[0].emplace();
  newest.label = {header.frame, header.capture, header.reference_distance};
  Bytes& video = newest.video;
  video.reserve(frame.bytes.size() + wire::kFrameTagsBytes);
  video = frame.bytes;
  std::array<wire::FrameTag, kReceiversMax> tags{};
  for (size_t place = 0; place < receivers.size(); ++place)
    tags.at(place) = tagger(receivers[place]).tag(newest.label, video);
  for (const wire::FrameTag& tag : tags) ByteWriter(video).put_bytes(tag);

  Packets made;
  // In full, because the packets point into it.
  made.sealed.reserve(video.size() + header.count * (wire::kPacketHeaderBytes + wire::kTagBytes));
  made.packets.reserve(header.count);
  for (; header.index < header.count; ++header.index) {
    const size_t start = made.sealed.size();
    const ByteView rest = ByteView(video).subspan(header.index * wire::kPayloadBytesMax);
    ByteWriter out(made.sealed);
    wire::put_packet_header(out, header);
    out.put_bytes(rest.first(std::min(rest.size(), wire::kPayloadBytesMax)));
    sealer_->seal(made.sealed, start, wire::kPacketHeaderBytes, wire::nonce_of(header));
    made.packets.push_back({ByteView(made.sealed).subspan(start)});
  }
  video.resize(frame.bytes.size());
  return made;
}

void Packetizer::add_keys(CarId receiver, wire::Welcome& welcome) {
  welcome.stream_key = stream_key_;
  welcome.tag_key = tag_key(receiver);
  for (std::optional<Recent>& frame : recent_) {
    if (frame) welcome.tags.push_back(tagger(receiver).tag(frame->label, frame->video));
  }
}

}  // namespace sidelink::car
