// Turns macroblocks into a VP8 frame in two steps. Each row is first listed as the decisions that it needs,
// which can be done in any order. Once all are known, the frame's probabilities are fitted to them, and they
// are coded.
#pragma once

#include "media/vp8/syntax.h"

namespace sidelink::media::vp8 {

class FrameWriter {
 public:
  void begin(const Header& header);

  // Forgets what was added to that row.
  void begin_row(int row);
  // A row's macroblocks come from left to right. The grid has this one, and those above it and to its left.
  void add(const Grid& grid, Place place, const Levels& levels);

  // The bytes are valid until the next call.
  Result<ByteView> finish();

 private:
  // Each decision is twice its node, plus its bit.
  struct Decisions {
    std::vector<uint16_t> room;
    size_t count = 0;

    std::span<const uint16_t> all() const { return {room.data(), count}; }
    template <typename Work>
    void add(size_t most, Work work);
  };
  struct Row {
    Decisions modes;
    Decisions tokens;
  };

  Probabilities fit_probabilities() const;

  Header header_;
  Decisions header_decisions_;
  std::vector<Row> room_;
  std::span<Row> rows_;
  Bytes bytes_;
};

}  // namespace sidelink::media::vp8
