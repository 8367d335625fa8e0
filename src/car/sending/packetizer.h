// Turns a stream's frames into sealed packets, and holds the keys that open them. It does not know who may
// watch, or where the packets go.
#pragma once

#include <deque>

#include "car/sending/sent_frame.h"
#include "wire/joining.h"

namespace sidelink::car {

class Packetizer {
 public:
  struct Packets {
    Bytes sealed;  // end to end
    std::vector<SentPacket> packets;
  };

  explicit Packetizer(Entropy& entropy);

  // Those who knew the stream's key can read no later frame.
  void change_key();

  // Frame numbers must rise: they are the nonces. `receivers` has at most kReceiversMax cars.
  Packets seal(const SourceFrame& frame, std::span<const CarId> receivers);

  // Fills in that receiver's keys, and its tags for the frames that were sealed just before it came.
  void add_keys(CarId receiver, wire::Welcome& welcome);

 private:
  struct Recent {
    wire::FrameLabel label;
    Bytes video;
  };

  wire::Key tag_key(CarId receiver) const;
  wire::FrameTagger& tagger(CarId receiver);

  Entropy& entropy_;
  wire::Key stream_key_{};
  std::optional<wire::Sealer> sealer_;
  wire::SecretKey tag_secret_{};  // from which each receiver's key follows, so that joining again keeps it
  std::deque<std::pair<CarId, wire::FrameTagger>> taggers_;
  std::array<std::optional<Recent>, wire::kWelcomeTagsMax> recent_;  // newest first
};

}  // namespace sidelink::car
