// Turns a stream's frames into sealed packets, and holds the keys that open them. It does not know who may
// watch, or where the packets go.
#pragma once

#include <deque>

#include "car/sending/sent_frame.h"
#include "wire/joining.h"

namespace sidelink::car {

class Packetizer {
 public:
  explicit Packetizer(Entropy& entropy);

  // Those who knew the stream's key can read no later frame.
  void change_key();
  const wire::Key& key() const { return stream_key_; }

  // Frame numbers must rise: they are the nonces. `receivers` has at most kReceiversMax cars.
  void begin(const SourceFrame& frame, std::span<const CarId> receivers);

  // Takes the frame's next piece, and gives the packets that are now full, once there are a few. The last
  // piece gives all the rest.
  SealedPackets add(const SourceFrame& piece, ByteView annex = {});

  // Fills in that receiver's keys, and its tags for the frames that were finished just before it came.
  void add_keys(CarId receiver, wire::Welcome& welcome);

 private:
  struct Recent {
    wire::FrameLabel label;
    Bytes pieces;  // end to end, with their tags
  };

  void append(const SourceFrame& piece, ByteView annex);
  wire::Key tag_key(CarId receiver) const;
  wire::FrameTagger& tagger(CarId receiver);

  Entropy& entropy_;
  wire::Key stream_key_{};
  std::optional<wire::Sealer> sealer_;
  wire::SecretKey tag_secret_{};  // from which each receiver's key follows, so that joining again keeps it
  std::deque<std::pair<CarId, wire::FrameTagger>> taggers_;
  std::array<std::optional<Recent>, wire::kWelcomeTagsMax> recent_;  // newest first

  // Of the frame that is being sealed.
  Recent frame_;
  absl::InlinedVector<CarId, kReceiversMax> receivers_;
  std::vector<size_t> piece_starts_;
  uint16_t packet_count_ = 0;
};

}  // namespace sidelink::car
