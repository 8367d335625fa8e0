// Pictures that take a codec to its extremes.
#pragma once

#include "base/random.h"
#include "media/picture/picture.h"

namespace sidelink::media {

// The picture, moved so that what leaves at one edge comes back at the other.
inline Picture rolled(const Picture& from, int right, int down) {
  Picture to(from.size());
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int step = plane == 0 ? 1 : 2;
    const auto wrapped = [](int at, int length) { return (at % length + length) % length; };
    for (int y = 0; y < to.height(plane); ++y)
      for (int x = 0; x < to.width(plane); ++x)
        to.row(plane, y)[x] = from.row(
            plane, wrapped(y - down / step, to.height(plane)))[wrapped(x - right / step, to.width(plane))];
  }
  return to;
}

// A road, which is shaken, drowned in noise, or turned into black and white, for the largest levels.
inline Picture hard_picture(const Picture& road, int n, SeededEntropy& entropy) {
  const auto jolt = [&] { return n / 8 % 2 == 0 ? 0 : static_cast<int>(entropy.next() % 61) - 30; };
  Picture picture = rolled(road, jolt(), jolt());
  if (n % 16 == 5) entropy.fill(picture.bytes());
  if (n % 16 == 6 || n % 16 == 7)
    for (uint8_t& sample : picture.bytes()) sample = (sample > 120) == (n % 2 == 0) ? 255 : 0;
  return picture;
}

}  // namespace sidelink::media
