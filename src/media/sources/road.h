// A drive along a country road, drawn from nothing, so that the demo needs no file. It has texture and motion
// enough to keep an encoder as busy as a real camera does. Picture n is always the same.
#pragma once

#include <vector>

#include "media/sources/picture_source.h"

namespace sidelink::media {

class Road final : public PictureSource {
 public:
  explicit Road(const PictureFormat& format);
  Result<const Picture*> read() override;

 private:
  PictureFormat format_;
  uint64_t count_ = 0;
  std::vector<uint32_t> backdrop_;  // sky and hills, wider than the view so that they can slide in a bend
  std::vector<uint32_t> pixels_;
  Picture picture_;
};

}  // namespace sidelink::media
