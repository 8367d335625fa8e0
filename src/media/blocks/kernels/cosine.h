// The cosines of which the DCTs are made.
#pragma once

namespace sidelink::media::blocks {
namespace {

// Of so many 32nds of pi, in 32768ths.
constexpr int cosine(int angle) {
  constexpr int kQuarter[17]{32767, 32610, 32138, 31357, 30274, 28899, 27246, 25330, 23170,
                             20788, 18205, 15447, 12540, 9512,  6393,  3212,  0};
  angle = angle % 64 > 32 ? 64 - angle % 64 : angle % 64;
  return angle > 16 ? -kQuarter[32 - angle] : kQuarter[angle];
}

}  // namespace
}  // namespace sidelink::media::blocks
