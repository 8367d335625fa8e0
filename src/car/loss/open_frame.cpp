#include "car/loss/open_frame.h"

#include <algorithm>
#include <cstring>

namespace sidelink::car {
namespace {

// Room for this many packets is set aside while the count is unknown, so that a usual frame is never moved.
constexpr size_t kPacketsReserved = 24;

}  // namespace

bool OpenFrame::agrees_with(const wire::PacketHeader& header) const {
  if (count == 0) return true;
  if (header.capture != capture || header.reference_distance != reference_distance) return false;
  if (more) return header.more || header.count > count;
  return header.more ? header.count < count : header.count == count;
}

void OpenFrame::add(const wire::PacketHeader& header, ByteView payload, wire::FrameTagger& tagger,
                    ByteView welcome_tags) {
  if (header.count > count) {
    capture = header.capture;
    reference_distance = header.reference_distance;
    count = header.count;
    more = header.more;
    present_.resize(count);
    if (more) bytes_.reserve(kPacketsReserved * wire::kPayloadBytesMax);
    bytes_.resize(count * wire::kPayloadBytesMax);
  }
  const size_t offset = header.index * wire::kPayloadBytesMax;
  std::memcpy(&bytes_[offset], payload.data(), payload.size());
  if (header.is_last()) bytes_.resize(offset + payload.size());
  present_[header.index] = true;
  ++present_count_;

  if (header.piece_start != wire::PacketHeader::kNoPiece) note_start(offset + header.piece_start);
  find_pieces(tagger);
  if (whole()) genuine_ = is_all_genuine(tagger, welcome_tags);
}

void OpenFrame::note_start(size_t offset) {
  if (std::ranges::count(starts_, offset, &Start::offset) == 0 && std::ranges::count(pieces_, offset) == 0)
    starts_.push_back({offset, offset / wire::kPayloadBytesMax});
}

void OpenFrame::find_pieces(wire::FrameTagger& tagger) {
  for (size_t i = 0; i < starts_.size() && !in_doubt_;) {
    Start& start = starts_[i];
    while (has(start.first_missing)) ++start.first_missing;
    const size_t offset = start.offset;
    const size_t end = std::min(start.first_missing * wire::kPayloadBytesMax, bytes_.size());
    const std::optional<wire::Piece> piece =
        end > offset ? wire::parse_piece(ByteView(bytes_).subspan(offset, end - offset)) : std::nullopt;
    if (!piece) {
      ++i;
      continue;
    }
    // Another receiver can repeat a genuine piece, and a decoder must not be given one twice.
    in_doubt_ =
        std::ranges::any_of(pieces_, [&](size_t each) { return piece_at(each).index == piece->index; }) ||
        !tagger.accepts({number, capture, reference_distance, piece->index}, piece->tagged, piece->tags);
    if (in_doubt_) return;
    pieces_.push_back(offset);
    starts_.erase(starts_.begin() + static_cast<ptrdiff_t>(i));
    if (!piece->last) note_start(offset + piece->size());
  }
}

bool OpenFrame::is_all_genuine(wire::FrameTagger& tagger, ByteView welcome_tags) const {
  bool each_tagged = true;
  size_t offset = 0;
  for (size_t index = 0;; ++index) {
    const std::optional<wire::Piece> piece = wire::parse_piece(ByteView(bytes_).subspan(offset));
    if (!piece || piece->index != index) return false;
    each_tagged = each_tagged && std::ranges::count(pieces_, offset) > 0;
    offset += piece->size();
    if (piece->last) break;
  }
  return offset == bytes_.size() &&
         (each_tagged || tagger.accepts({number, capture, reference_distance}, bytes_, welcome_tags));
}

void OpenFrame::unwrap_into(ReceivedFrame& frame) {
  size_t video_bytes = 0;
  for (size_t offset = 0; offset < bytes_.size();) {
    const wire::Piece piece = piece_at(offset);
    offset += piece.size();
    if (piece.last) frame.annex.assign(piece.annex.begin(), piece.annex.end());
    std::memmove(bytes_.data() + video_bytes, piece.video.data(), piece.video.size());
    video_bytes += piece.video.size();
    frame.coverage = piece.coverage;
    if (piece.index > 0 || !piece.last) frame.piece_ends.push_back(static_cast<uint32_t>(video_bytes));
  }
  bytes_.resize(video_bytes);
  frame.bytes = std::move(bytes_);
}

}  // namespace sidelink::car
