// A frame at a receiver that has not been handed over or given up: the packets that have come, and the pieces
// among them that are whole and the sender's own. One of which nothing has arrived has a count of zero and a
// guessed capture time.
#pragma once

#include <vector>

#include "wire/packet.h"

namespace sidelink::car {

class OpenFrame {
 public:
  FrameNumber number = 0;
  wire::Timestamp capture{};
  uint16_t count = 0;
  bool more = false;  // packets follow those counted, and nothing of them has come
  uint16_t reference_distance = 0;
  bool repaired = false;

  OpenFrame(FrameNumber frame, wire::Timestamp captured) : number(frame), capture(captured) {}

  // Whether that header can belong to the same frame as those before it.
  bool agrees_with(const wire::PacketHeader& header) const;
  bool has(size_t index) const { return index < present_.size() && present_[index]; }

  // Takes a packet that agrees and is new. `welcome_tags` are of whole frames that went out before the sender
  // knew of this receiver.
  void add(const wire::PacketHeader& header, ByteView payload, wire::FrameTagger& tagger,
           ByteView welcome_tags);

  bool whole() const { return count != 0 && !more && present_count_ == count; }
  bool genuine() const { return genuine_; }  // it is whole, and all of it is the sender's
  std::optional<FrameNumber> reference() const {
    return reference_distance == 0 ? std::nullopt : std::optional(number - reference_distance);
  }

  // Gives each of the sender's pieces once, as soon as it is whole. The views last until the next change.
  bool has_new_piece() const { return pieces_taken_ < pieces_.size(); }
  bool has_given_pieces() const { return pieces_taken_ > 0; }
  wire::Piece take_piece() { return piece_at(pieces_[pieces_taken_++]); }

  // Moves a genuine frame's video, its pieces' ends and its coverage into that frame.
  void unwrap_into(ReceivedFrame& frame);

 private:
  // Where a piece begins that is not yet whole.
  struct Start {
    size_t offset = 0;
    size_t first_missing = 0;  // the first packet from there on that had not come at the last look
  };

  void note_start(size_t offset);
  void find_pieces(wire::FrameTagger& tagger);
  bool is_all_genuine(wire::FrameTagger& tagger, ByteView welcome_tags) const;
  wire::Piece piece_at(size_t offset) const {
    return wire::parse_piece(ByteView(bytes_).subspan(offset)).value();
  }

  std::vector<bool> present_;
  size_t present_count_ = 0;
  Bytes bytes_;
  std::vector<Start> starts_;
  std::vector<size_t> pieces_;  // the offsets of those that have our tag, in the order found
  size_t pieces_taken_ = 0;
  bool in_doubt_ = false;  // a piece lacked our tag, so no more work is spent on the frame until it is whole
  bool genuine_ = false;
};

}  // namespace sidelink::car
