#include "media/blocks/chooser.h"

#include <cmath>

#include "media/blocks/meter.h"
#include "media/vp8/simd.h"

long g_stats[32];
namespace sidelink::media::blocks {

Chooser::Chooser(Canvas& canvas, const Basis& basis, const Tuning& tuning)
    : canvas_(canvas), kernels_(canvas.kernels()), basis_(basis), tuning_(tuning), quantiser_(canvas, 0) {}

float Chooser::mode_cost(Macroblock block) const {
  Meter meter;
  code_prediction(meter, canvas_.model(), *around_, block);
  return meter.bits * quantiser_.bit_price() * K(MODEW, 1);
}

Macroblock Chooser::cheapest_way_to(Motion motion, Blur blur) const {
  const Candidates& candidates = around_->candidates;
  Macroblock block{.motion = motion, .mode = Mode::kMoved, .blur = blur};
  int least = INT32_MAX;
  for (int index = 0; index < candidates.count; ++index) {
    const Motion from = candidates.motions[index];
    const auto bits = [](int difference) { return 2 * static_cast<int>(std::bit_width(static_cast<unsigned>(std::abs(difference)))); };
    const int zoom = bits(motion.zoom_x - from.zoom_x) + bits(motion.zoom_y - from.zoom_y);
    const int cost = bits(motion.x - from.x) + bits(motion.y - from.y) + zoom + 2 * (zoom > 0) + (index > 0);
    if (from == motion) return {.motion = motion, .candidate = static_cast<uint8_t>(index), .blur = blur};
    if (cost >= least) continue;
    least = cost;
    block.candidate = static_cast<uint8_t>(index);
  }
  return block;
}

bool Chooser::attempt(const Macroblock& block) {
  Trial& trial = *spare_;
  trial.block = block;
  trial.mode_cost = mode_cost(block);
  if (trial.mode_cost >= best_->cost()) return false;
  ++g_stats[1];
  if (is_intra(block.mode))
    canvas_.predict_brightness(place_, block.mode, trial.pixels);
  else
    predict_brightness(kernels_, basis_.image, place_, block.motion, block.blur, trial.pixels);
  trial.error = kernels_.squared_error(source_->data(), trial.pixels.data(), kSide);
  if (best_->estimate < 1e29F && trial.error * best_->estimate * K(HOPE, 0) > (best_->cost() - trial.mode_cost) * best_->error * (is_intra(block.mode) ? K(HOPEI, 1) : 1)) return false;
  ++g_stats[2];
  if (K(SSE, 0) && best_->estimate < 1e29F && is_intra(block.mode) == is_intra(best_->block.mode)) {
    auto own = [&](const Trial& t) { int d = 0; for (int i = 0; i < 256; ++i) d += (*source_)[i] - t.pixels[i];
      const float e = t.error - std::max(0.F, d * (d / 256.F) - 5 * quantiser_.bit_price()) * K(DC, 0), k = K(SSE, 0) * quantiser_.bit_price(); return t.mode_cost + 2 * k * (std::sqrt(1 + e / k) - 1); };
    if (own(trial) >= own(*best_)) return false;
    trial.estimate = quantiser_.estimate(*source_, trial.pixels, trial.coefficients);
    std::swap(best_, spare_);
    return true;
  }
  trial.estimate = quantiser_.estimate(*source_, trial.pixels, trial.coefficients);
  if (trial.cost() >= best_->cost()) return false;
  std::swap(best_, spare_);
  return true;
}

// By whole pixels, and absolute errors.
Motion Chooser::search_far(Motion from) const {
  const Picture& picture = *basis_.image.picture;
  const ptrdiff_t stride = picture.width();
  const int left = basis_.image.left + kSide * place_.column;
  const int top = basis_.image.top + kSide * place_.row;
  if (picture.width() < kSide || picture.height() < kSide) return from;
  const int price = static_cast<int>(std::sqrt(quantiser_.bit_price()) * K(SADW, 1.5));
  int best_x = 0;
  int best_y = 0;
  int least = INT32_MAX;
  const uint8_t* const origin = picture.row(0, 0);
  const auto judge = [&](int x, int y) {
    x = std::clamp(left + x, 0, picture.width() - kSide) - left;
    y = std::clamp(top + y, 0, picture.height() - kSide) - top;
    const uint8_t* const first = origin + (top + y) * stride + left + x;
    vp8::I32x4 sums{};
    ++g_stats[3];
#pragma GCC unroll 16
    for (int row = 0; row < kSide; ++row)
      sums += vp8::absolute_errors(vp8::load<vp8::U8x16>(first + row * stride), vp8::load<vp8::U8x16>(&(*source_)[kSide * row]));
    const int cost = vp8::total(sums) + price * static_cast<int>(std::bit_width(unsigned(std::abs(4 * x - from.x)) | 2) + std::bit_width(unsigned(std::abs(4 * y - from.y)) | 2));
    const bool better = cost < least;
    best_x = better ? x : best_x;
    best_y = better ? y : best_y;
    least = std::min(cost, least);
  };
  const auto judge_motion = [&](Motion motion) { judge((motion.x + 2) >> 2, (motion.y + 2) >> 2); };
  judge_motion(from);
  const int start_x = best_x;
  const int start_y = best_y;
  judge(0, 0);
  judge_motion(canvas_.grid().at({place_.column + 1, place_.row - 1}).motion);
  const size_t index = place_.row * canvas_.grid().columns() + place_.column;
  for (const size_t later : {index + 1, index + canvas_.grid().columns()})
    if (later < basis_.motions.size()) judge_motion(basis_.motions[later]);
  for (const int step : {8, 3, 1}) {
    if (step > K(FARSTEP, 8)) continue;
    for (int moves = 0; moves < K(MOVES, 6); ++moves) {
      const int x = best_x;
      const int y = best_y;
      judge(x - step, y);
      judge(x + step, y);
      const int across = best_x;
      judge(across, y - step);
      judge(across, y + step);
      if (best_x == x && best_y == y) break;
    }
  }
  if (best_x == start_x && best_y == start_y) return from;
  return motion_of(4 * best_x, 4 * best_y, from.zoom_x, from.zoom_y);
}

// One step of Gauss and Newton's method, which takes the error to be the slopes times a change of motion.
bool Chooser::follow_slopes() {
  std::array<int32_t, 4> products;
  kernels_.project(slopes_, source_->data(), best_->pixels.data(), products.data());
  ++g_stats[4];
  // What the error's square is worth, once it has been given levels.
  const float worth = best_->estimate / static_cast<float>(best_->error + 1);
  const float price = quantiser_.bit_price() / std::max(worth, 0.01F);
  // A change of 1 in any of them is an eighth of a slope.
  std::array<std::array<float, 5>, 4> rows;
  for (int i = 0; i < 4; ++i) {
    for (int j = 0; j < 4; ++j) rows[i][j] = static_cast<float>(slopes_.products[i][j]) / 64;
    rows[i][i] = rows[i][i] * (1 + K(DAMP, 0.02)) + price * (i < 2 ? K(REG, 0.1) : K(REGZ, 0.2));
    rows[i][4] = static_cast<float>(products[i]) / 8;
  }
  // The zooms are half of that, since they are measured across the whole macroblock.
  std::array<float, 4> gains;
  std::array<float, 4> inverses;
  for (int i = 0; i < 4; ++i) {
    inverses[i] = 1 / rows[i][i];
    gains[i] = rows[i][4] * rows[i][4] * inverses[i];
    for (int below = i + 1; below < 4; ++below) {
      const float share = rows[below][i] * inverses[i];
      for (int j = i + 1; j < 5; ++j) rows[below][j] -= share * rows[i][j];
    }
  }
  const bool zooms = K(ZOOM, 1) && gains[2] + gains[3] > K(ZGAIN, 3) * price;
  if (gains[0] + gains[1] + (zooms ? gains[2] + gains[3] : 0) < price * (best_->block.mode == Mode::kMoved ? K(GAIN2, 1) : K(GAIN, 3))) return false;
  std::array<float, 4> change{};
  for (int i = zooms ? 3 : 1; i >= 0; --i) {
    float rest = rows[i][4];
    for (int j = i + 1; j < 4; ++j) rest -= rows[i][j] * change[j];
    change[i] = rest * inverses[i];
  }
  const auto rounded = [](float value) { return static_cast<int>(std::clamp(value * K(OVER, 1.2), -63.F, 63.F) + 64.5F) - 64; };
  const Motion from = best_->block.motion;
  const Motion to = motion_of(from.x + rounded(change[0]), from.y + rounded(change[1]), from.zoom_x + rounded(2 * change[2]),
                              from.zoom_y + rounded(2 * change[3]));
  return to != from && attempt(cheapest_way_to(to, best_->block.blur));
}

void Chooser::polish() {
  for (int round = 0; round < K(POLISH, 0); ++round) {
    bool any = false;
    for (int axis = 0; axis < (K(ZOOM, 1) ? 4 : 2); ++axis) {
      for (const int sign : {-1, 1}) {
        const Motion m = best_->block.motion;
        const auto along = [&](int which) { return which == axis ? sign * (which < 2 ? 1 : 2) : 0; };
        if (attempt(cheapest_way_to(motion_of(m.x + along(0), m.y + along(1), m.zoom_x + along(2), m.zoom_y + along(3)), best_->block.blur))) {
          any = true;
          break;
        }
      }
    }
    if (!any) break;
  }
}

void Chooser::try_intra() {
  attempt({.mode = Mode::kSloped});
  if (!around_->key && !is_intra(best_->block.mode) && (spare_->block.mode != Mode::kSloped || spare_->error > K(INTRA2, 3) * best_->error)) return;
  for (const Mode mode : {Mode::kFlat, Mode::kVertical, Mode::kHorizontal}) attempt({.mode = mode});
}

Trial& Chooser::choose(const Pixels& source, Place place, const Surroundings& around) {
  source_ = &source;
  place_ = place;
  around_ = &around;
  best_->mode_cost = 0;
  best_->estimate = 1e30F;
  const float price = quantiser_.bit_price();
  ++g_stats[0];
  if (!around.key) {
    const Blur usual = K(BLURS, 3) > 1 ? (place.column > 0 ? around.left.blur : around.above.blur) : Blur(K(BLUR, 0));
    for (int index = 0; index < around.candidates.count; ++index) {
      attempt({.motion = around.candidates.motions[index], .candidate = static_cast<uint8_t>(index), .blur = usual});
      if (best_->cost() < K(ENOUGH, 0) * price) break;
    }
    if (best_->cost() > K(FARMIN, 12) * price) {
      if (const Motion far = search_far(best_->block.motion); far != best_->block.motion) attempt(cheapest_way_to(far, usual));
    }
    if (best_->cost() > K(LKMIN, 6) * price) {
      kernels_.find_slopes(source.data(), slopes_);
      for (int round = 0; round < K(LK, 3) && follow_slopes(); ++round) continue;
      polish();
    }
    if (best_->cost() > K(BLURMIN, 0) * price && K(BLURS, 3) > 1) {
      Macroblock block = best_->block;
      for (int blur = 0; blur < kBlurs; ++blur) {
        block.blur = static_cast<Blur>(blur);
        if (blur != usual && blur != K(NOBLUR, 9)) attempt(block);
      }
    }
  }
  if (around.key || best_->cost() > K(INTRAMIN, 6) * price) try_intra();
  Trial& best = *best_;
  if (is_intra(best.block.mode))
    canvas_.predict_colour(place, best.block.mode, best.pixels);
  else
    predict_colour(kernels_, basis_.image, place, best.block.motion, best.pixels);
  quantiser_.quantise(source, best.pixels, best.coefficients, best.estimate, around, K(THOROUGH, 0), best.block, residual_);
  if (best.block.coded != 0) canvas_.add_residual(best.block, residual_.ends, residual_.levels, best.pixels);
  g_stats[5] += best.block.coded != 0; g_stats[6] += best.block.split; g_stats[7] += is_intra(best.block.mode); g_stats[8] += best.block.mode == Mode::kMoved;
  g_stats[9 + best.block.blur]++; g_stats[12] += mode_cost(best.block) / price * 100;
  return best;
}

}  // namespace sidelink::media::blocks
