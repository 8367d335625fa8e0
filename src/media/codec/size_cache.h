// libvpx's encoders and decoders are each made for one size of picture, and tiles come in several. This keeps
// those for the sizes that were used last.
#pragma once

#include <algorithm>
#include <list>

#include "media/picture/picture.h"

namespace sidelink::media {

// `Coder` is made from a size, and says it with size().
template <typename Coder>
class SizeCache {
 public:
  Coder& get(PictureSize size) {
    const auto found = std::ranges::find(coders_, size, &Coder::size);
    if (found != coders_.end()) {
      coders_.splice(coders_.begin(), coders_, found);
      return coders_.front();
    }
    if (coders_.size() == kCapacity) coders_.pop_back();
    return coders_.emplace_front(size);
  }

 private:
  // Making one takes a few milliseconds, so there is room for every size that one picture's layouts have.
  static constexpr size_t kCapacity = 24;

  std::list<Coder> coders_;  // the one used last comes first
};

}  // namespace sidelink::media
