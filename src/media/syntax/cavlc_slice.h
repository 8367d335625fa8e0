// Counts the macroblocks of an H.264 slice in CAVLC. It steps over every code and decodes nothing, which is
// several times quicker than a decoder's parser, and it needs no other slice.
#pragma once

#include <memory>

#include "media/syntax/h264_format.h"

namespace sidelink::media::h264 {

class CavlcSlice {
 public:
  explicit CavlcSlice(const SliceFormat& format);
  ~CavlcSlice();

  // Does most of the work while the slice is still arriving. Each call gives it from its start.
  void read_ahead(ByteView so_far);

  // The number of the macroblock after the slice's last. None unless its codes end exactly where the unit
  // does.
  std::optional<uint32_t> find_end(ByteView whole);

  const SliceFormat& format() const { return format_; }

 private:
  class Walk;

  SliceFormat format_;
  std::unique_ptr<Walk> walk_;
};

}  // namespace sidelink::media::h264
