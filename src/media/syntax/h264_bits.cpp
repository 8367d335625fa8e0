#include "media/syntax/h264_bits.h"

namespace sidelink::media::h264 {

BitReader::BitReader(ByteView unit) {
  for (size_t taken = 1; taken < unit.size();) {
    const ByteView rest = unit.subspan(taken);
    const auto* three = static_cast<const uint8_t*>(std::memchr(rest.data(), 3, rest.size()));
    const size_t length = three == nullptr ? rest.size() : three - rest.data() + 1;
    taken += length;
    // A 3 after two zeros is there only to keep a start code from appearing.
    const bool escape = three != nullptr && taken > 3 && three[-1] == 0 && three[-2] == 0;
    ByteWriter(bytes_).put_bytes(rest.first(length - (escape ? 1 : 0)));
  }
  size_ = bytes_.size();
  size_t used = size_;
  while (used > 0 && bytes_[used - 1] == 0) --used;
  if (used > 0) stop_ = 8 * used - 1 - std::countr_zero(bytes_[used - 1]);
  bytes_.resize(size_ + sizeof(uint64_t));
  skip(0);
}

}  // namespace sidelink::media::h264
