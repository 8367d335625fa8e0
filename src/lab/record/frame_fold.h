// Folds the packets of one sender's current frame into one record.
#pragma once

#include <span>

#include "lab/record/metered.h"

namespace sidelink::lab::record {

struct VideoPacket {
  StreamId stream{};
  FrameNumber frame = 0;
  uint16_t index = 0;
  uint16_t count = 0;  // the least that its frame has
  size_t bytes = 0;
};

class FrameFold {
 public:
  enum class Place : uint8_t { kThisFrame, kNewFrame, kSentBefore };

  // Judged from the numbering alone, not from any flag that the sender sets.
  Place place_of(const VideoPacket& packet) const;

  void begin(Instant sent, CarId from, const VideoPacket& packet);
  void add(const VideoPacket& packet, std::span<const DirectFate> fates);

  // Null if no frame was begun since the last call.
  const DirectFrame* finish();

 private:
  DirectReception& reception_of(CarId listener);

  DirectFrame frame_;
  uint16_t index_next_ = 0;
  bool open_ = false;
};

}  // namespace sidelink::lab::record
