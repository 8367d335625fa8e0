#include "media/blocks/canvas.h"

#include <cmath>
#include <utility>

namespace sidelink::media::blocks {
namespace {

// A distant brake light is a few coefficients of colour, and a key frame is coarse.
constexpr int kColourStepEighths = 7;
constexpr int kKeyColourStepEighths = 6;

// The loop filter grows with the step up to this one. A stronger one would blur a distant motorcycle.
constexpr int kFilteredStepMax = 90;
// Predictions that are further apart than this, in quarters of a pixel, leave an edge even with no levels.
constexpr int kAlikeMotionMax = 2;

}  // namespace

void Canvas::begin(PictureSize size, Header header, const Basis& basis) {
  header_ = header;
  filtered_ = false;
  model_ = header.key ? learnt_model() : basis.model;
  grid_.resize(size);
  const PictureSize needed{kSide * grid_.columns(), kSide * grid_.rows()};
  if (needed.width > picture_.width() || needed.height > picture_.height())
    picture_ =
        Picture({std::max(needed.width, picture_.width()), std::max(needed.height, picture_.height())});
  first_ = {picture_.row(0, 0), picture_.row(1, 0), picture_.row(2, 0), picture_.width()};
  row_steps_.clear();
  begin_row(header.step);
}

void Canvas::begin_row(int step) {
  row_steps_.push_back(step);
  for (int finer = 0; finer <= kFinerMax; ++finer)
    steps_[finer] = {
        level_step(step, finer),
        level_step(step * (header_.key ? kKeyColourStepEighths : kColourStepEighths) / 8, finer)};
}

inline Corner<uint8_t> Canvas::corner_of(Place place) const {
  const ptrdiff_t colour = kHalf * (place.row * (first_.stride >> 1) + place.column);
  return {first_.brightness + kSide * (place.row * first_.stride + place.column), first_.blue + colour,
          first_.red + colour, first_.stride};
}

// At an edge of the tile, the other border's first pixel stands in.
Borders Canvas::borders(Place place) const {
  Borders borders;
  const auto gather = [&](const uint8_t* first, ptrdiff_t stride, int at, auto length) {
    if (place.column > 0)
      for (int y = 0; y < length; ++y) borders.left[at + y] = first[y * stride - 1];
    else
      std::memset(borders.left + at, place.row > 0 ? first[-stride] : 128, length);
    if (place.row > 0)
      std::memcpy(borders.above + at, first - stride, length);
    else
      std::memset(borders.above + at, borders.left[at], length);
  };
  const Corner<uint8_t> corner = corner_of(place);
  gather(corner.brightness, corner.stride, 0, std::integral_constant<int, kSide>{});
  gather(corner.blue, corner.stride >> 1, kSide, std::integral_constant<int, kHalf>{});
  gather(corner.red, corner.stride >> 1, kSide + kHalf, std::integral_constant<int, kHalf>{});
  return borders;
}

void Canvas::add_residual(const Macroblock& block, const Levels& levels, Pixels& pixels) const {
  if (!block.split && (block.coded & 1) != 0)
    kernels_->add_whole(levels.data(), step_of(block.finer, false), pixels.data());
  for (int index = block.split ? 0 : kBlue; index < kBlocks; index += 2)
    if ((block.coded >> index & 3) != 0)
      kernels_->add_pair(&levels[first_sample_of(index)], step_of(block.finer, index == kBlue),
                         &pixels[first_sample_of(index)]);
}

void Canvas::put(Place place, const Macroblock& block, const Pixels& pixels) {
  grid_.at(place) = block;
  kernels_->put(pixels.data(), corner_of(place));
}

// The macroblock's upper edges, or its left ones.
template <bool kAbove>
void Canvas::filter_edges(Place place) {
  const Macroblock& own = grid_.at(place);
  const Macroblock& other = kAbove ? grid_.above(place) : grid_.left_of(place);
  const auto smooth = kAbove ? kernels_->filter_above : kernels_->filter_left_of;
  const auto [first, blue, red, stride] = corner_of(place);
  const ptrdiff_t along = kAbove ? kHalf : kHalf * stride;
  const ptrdiff_t across = kAbove ? kHalf * stride : kHalf;
  constexpr int kNextAlong = kAbove ? 1 : 2;  // among the blocks
  constexpr int kNextAcross = 3 - kNextAlong;
  const int step = std::min(row_steps_[place.row], kFilteredStepMax);
  const auto strong = static_cast<int16_t>(2 + step / 4);
  const auto weak = static_cast<int16_t>(1 + step / 5);
  // Each eight lines are filtered strongly if a block beside them has levels.
  const auto limits = [&](unsigned coded, int second, int16_t least) {
    return EdgeLimits{{(coded & 1) != 0 ? strong : least, (coded >> second & 1) != 0 ? strong : least},
                      static_cast<int16_t>(6 + step / 4)};
  };
  if (own.split && !K(NOIN,0))
    smooth(first + across, first + across + along, stride,
           limits(own.coded | own.coded >> kNextAcross, kNextAlong, 0));
  if ((kAbove ? place.row : place.column) == 0) return;
  const bool intra = is_intra(own.mode) || is_intra(other.mode);
  const int apart = std::abs(own.motion.x - other.motion.x) + std::abs(own.motion.y - other.motion.y);
  const int16_t least = intra ? strong : apart > kAlikeMotionMax ? weak : int16_t{0};
  if (const unsigned coded = own.coded | other.coded >> kNextAcross;
      least > 0 || (coded & (1 | 1 << kNextAlong)) != 0)
    smooth(first, first + along, stride, limits(coded, kNextAlong, least));
  if (const unsigned coded = (own.coded | other.coded) >> kBlue; (intra || coded != 0) && !K(NOCOL,0))
    smooth(blue, red, stride / 2, limits(coded, 1, least));
}

void Canvas::filter() {
  if (std::exchange(filtered_, true)) return;
  for (int row = 0; row < grid_.rows(); ++row) {
    for (int column = 0; column < grid_.columns(); ++column) filter_edges<false>({column, row});
    for (int column = 0; column < grid_.columns(); ++column) filter_edges<true>({column, row});
  }
  if (!K(DR,0) || (!K(DH,0) && grid_.columns() == 10) || (!K(DH,0) && grid_.columns() == 20 && grid_.rows() != 6)) return;
  const Picture old = picture_;
  static const int taps[][2]{{0,0},{1,0},{0,1},{2,0},{0,2},{1,1},{-1,1},{2,1},{-2,1},{1,2}};
  for (int pl = 0; pl < (K(DC,0) ? 3 : 1); ++pl) { const int S = pl ? 8 : 16;
  const int W = S * grid_.columns(), H = S * grid_.rows(); const int st = old.width(pl);
  for (int y = 2; y < H - 2; ++y) for (int x = 0; x < W; x += 8) {
    const Macroblock& b = grid_.at({x / S, y / S});
    const bool coded = pl ? b.coded >> (3 + pl) & 1 : K(DMB,0) ? b.coded & 15 : b.coded >> (y / 8 % 2 * 2 + x / 8 % 2) & 1;
    const float share = pl ? coded * K(DC,0) : !coded ? K(DU,0) : b.split ? 1 : K(DWH,1);
    const int t = share * (K(DT,0.1) * std::min<float>(row_steps_[y / S], K(DM,90)) + K(D0,1));
    if (!t) continue;
    const uint8_t* p = old.row(pl, y) + x; int s[8]{}; int n = 0; const int fn = K(FN,0), dd = K(DD,2);
    for (int r = K(DR,0); r; r /= 10) for (int sg : {-1, 1}) { const uint8_t* q = p + sg * (taps[r % 10][0] + st * taps[r % 10][1]); ++n;
      for (int i = 0; i < 8; ++i) { int d = q[i] - p[i], a = std::abs(d); s[i] += fn == 0 ? std::clamp(d, -t, t) : fn == 1 ? (a <= t ? d : 0) : (d < 0 ? -1 : 1) * std::min(a, std::max(0, t - (a >> dd))); } }
    const float w = K(DW,0.5) / n;
    for (int i = 0; i < 8; ++i) if (x + i >= 2 && x + i < W - 2) picture_.row(pl, y)[x + i] = std::clamp<int>(p[i] + std::lrint(s[i] * w), 0, 255);
  } }
}

}  // namespace sidelink::media::blocks
