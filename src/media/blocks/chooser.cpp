#include "media/blocks/chooser.h"

#include <cmath>

#include "media/blocks/meter.h"
#include "media/vp8/simd.h"

long g_stats[32];
namespace sidelink::media::blocks {
namespace {
constexpr float kHopeless = 1e30F;
}

Chooser::Chooser(Canvas& canvas, const Image& source, const Basis& basis, const Tuning& tuning)
    : canvas_(canvas), kernels_(canvas.kernels()), image_(source), basis_(basis), tuning_(tuning), quantiser_(canvas, 0), price_(quantiser_.bit_price()) {}

bool Chooser::move_to(Motion motion) {
  const Candidates& candidates = around_->candidates;
  int nearest = 0;
  int least = INT32_MAX;
  for (int index = 0; index < candidates.count; ++index) {
    const Motion from = candidates.motions[index];
    const int distance = (2 * std::abs(motion.x - from.x) + 1) * (2 * std::abs(motion.y - from.y) + 1);
    nearest = distance < least ? index : nearest;
    least = std::min(least, distance);
  }
  return least > 1 && attempt(Mode::kMoved, nearest, motion, best_->block.smooth);
}

[[gnu::flatten]] bool Chooser::attempt(Mode mode, int candidate, Motion motion, bool smooth) {
  Trial& trial = *spare_;
  Macroblock block{.motion = motion, .mode = mode, .candidate = static_cast<uint8_t>(candidate), .smooth = smooth};
  Meter meter;
  code_prediction(meter, canvas_.model(), *around_, block);
  trial.block = block;
  trial.mode_cost = meter.bits * price_;
  if (trial.mode_cost >= best_->rough_cost) return false;
  STAT(++g_stats[is_intra(block.mode) ? 2 : 1];)
  if (is_intra(block.mode))
    kernels_.extend_brightness(borders_, block.mode, trial.pixels.data());
  else
    basis_.image.move_brightness(kernels_, place_, block.motion, block.smooth, trial.pixels);
  const Error error = kernels_.brightness_error(source_.data(), trial.pixels.data());
  trial.error = error.squares;
  trial.saving = -1;
  // One level mends the mean, and the more that is left, the less each part of it costs.
  const auto sum = static_cast<float>(error.sum);
  const float left = static_cast<float>(error.squares) - std::max(0.0F, sum * sum / kColourFirst - K(DCB, 8) * price_);
  trial.rough_cost = trial.mode_cost + left * K(WORTH, 1);
  if (K(EXACT, 0) && best_->rough_cost < kHopeless && trial.rough_cost < K(EXACT, 0) * best_->rough_cost) {
    if (quantiser_.estimate(source_, trial) >= quantiser_.estimate(source_, *best_)) return false;
  } else if (trial.rough_cost >= best_->rough_cost) return false;
  std::swap(best_, spare_);
  return true;
}

// By whole pixels, and the absolute errors of every other row.
Motion Chooser::search_far(Motion from) const {
  using vp8::U8x16;
  const Image& reference = basis_.image;
  const PictureSize size = reference.size();
  const int left = reference.x_of(place_);
  const int top = reference.y_of(place_);
  if (left + kSide > size.width || top + kSide > size.height) return from;
  STAT(++g_stats[17];)
  std::array<U8x16, kHalf> rows;
  for (int row = 0; row < kHalf; ++row) rows[row] = vp8::load<U8x16>(image_.brightness_at(image_.x_of(place_), image_.y_of(place_) + 2 * row));
  // The least error is found with its place, in the lower bits.
  uint64_t best = UINT64_MAX;
  const auto judge = [&](int x, int y, int cost) {
    x = std::min(std::max(x, 0), size.width - kSide);
    y = std::min(std::max(y, 0), size.height - kSide);
    const uint8_t* const first = reference.brightness_at(x, y);
    vp8::I32x4 sums{};
    STAT(++g_stats[3];)
    for (int row = 0; row < kHalf; ++row) sums += vp8::absolute_errors(vp8::load<U8x16>(first + ptrdiff_t{2} * row * size.width), rows[row]);
    best = std::min(best, uint64_t(vp8::total(sums) + cost) << 32 | y << 16 | x);
  };
  const int price = static_cast<int>(std::sqrt(price_) * K(SADW, 1.5));
  const auto judge_motion = [&](Motion motion, int cost) { judge(left + ((motion.x + 2) >> 2), top + ((motion.y + 2) >> 2), cost); };
  judge_motion(from, 0);
  const auto start = static_cast<uint32_t>(best);
  judge_motion({}, price);
  judge_motion(canvas_.grid().at({place_.column + 1, place_.row - 1}).motion, price);
  const size_t index = place_.row * canvas_.grid().columns() + place_.column;
  for (const size_t later : {index + 1, index + canvas_.grid().columns()})
    judge_motion(basis_.motions[std::min(later, basis_.motions.size() - 1)], price);
  for (const int step : {int(K(FARSTEP, 5)), 1}) {
    for (int moves = 0; moves < K(MOVES, 4); ++moves) {
      const uint64_t before = best;
      const int x = static_cast<uint16_t>(best);
      const int y = static_cast<uint16_t>(best >> 16);
      judge(x - step, y, price);
      judge(x + step, y, price);
      judge(x, y - step, price);
      judge(x, y + step, price);
      if (best == before) break;
    }
  }
  if (static_cast<uint32_t>(best) == start) return from;
  return motion_of(4 * (static_cast<uint16_t>(best) - left), 4 * (static_cast<uint16_t>(best >> 16) - top));
}

// One step of Gauss and Newton's method, which takes the error to be the slopes times a change of motion.
bool Chooser::follow_slopes() {
  const Slopes slopes = kernels_.find_slopes(source_.data(), best_->pixels.data());
  STAT(++g_stats[4];)
  // A quarter of a pixel changes the picture by an eighth of each slope.
  const float damping = 64 * K(REG, 0.05) * price_;
  const float right = static_cast<float>(slopes.right_right) + damping;
  const float down = static_cast<float>(slopes.down_down) + damping;
  const float both = K(BOTH, 0.98) * static_cast<float>(slopes.right_down);
  const auto to_right = static_cast<float>(slopes.right_error);
  const auto to_down = static_cast<float>(slopes.down_error);
  const float scale = 8 / (right * down - both * both);
  const float x = scale * (down * to_right - both * to_down);
  const float y = scale * (right * to_down - both * to_right);
  if (x * to_right + y * to_down < 8 * price_ * (best_->block.mode == Mode::kMoved ? K(GAIN2, 2) : K(GAIN, 6))) return false;
  const auto rounded = [](float value) { return static_cast<int>(std::clamp(value * K(OVER, 1), -63.F, 63.F) + 64.5F) - 64; };
  const Motion from = best_->block.motion;
  const Motion to = motion_of(from.x + rounded(x), from.y + rounded(y));
  return to != from && move_to(to);
}

void Chooser::polish() {
  for (int round = 0; round < K(POLISH, 0); ++round) {
    const Motion first = best_->block.motion;
    const auto move = [&](int x, int y) {
      return move_to(motion_of(best_->block.motion.x + x, best_->block.motion.y + y));
    };
    if (!move(-1, 0)) move(1, 0);
    if (!move(0, -1)) move(0, 1);
    if (best_->block.motion == first) break;
  }
}

void Chooser::choose_motion() {
  const Surroundings& around = *around_;
  const bool usual = place_.column > 0 ? around.left.smooth : around.above.smooth;
  const auto over = [&](float bits) { return best_->rough_cost > bits * price_; };
  const float norm = std::min(around.left.cost, around.above.cost) * price_;
  for (int index = 0; index < around.candidates.count; ++index) {
    attempt(Mode::kInherited, index, around.candidates.motions[index], usual);
    if (!over(K(ENOUGH, 14))) return;
    if (best_->rough_cost < K(NORM0, 0.8) * norm) break;
  }
  if (over(K(FARMIN, 70)) && best_->rough_cost > K(NORMF, 1.5) * norm)
    if (const Motion far = search_far(best_->block.motion); far != best_->block.motion) move_to(far);
  if (over(K(LKMIN, 35)) && best_->rough_cost > K(NORML, 0.9) * norm) {
    for (int round = 0; round < K(LK, 2) && follow_slopes(); ++round) continue;
    polish();
  }
  if (over(K(BLURMIN, 20)) && (around.left.smooth != around.above.smooth || (place_.column + place_.row) % int(K(BLURS, 2)) == 0)) {
    attempt(best_->block.mode, best_->block.candidate, best_->block.motion, !usual);
  }
}

void Chooser::try_intra() {
  borders_ = canvas_.borders(place_);
  std::swap(best_, aside_);
  best_->rough_cost = kHopeless;
  attempt(Mode::kSloped);
  const bool hopeful = around_->key || best_->rough_cost < K(INTRA2, 1.3) * aside_->rough_cost;
  if (hopeful)
    for (const Mode mode : {Mode::kFlat, Mode::kVertical, Mode::kHorizontal}) if (int(mode) != K(NOMODE, 0)) attempt(mode);
  if (around_->key) return;
  if (best_->rough_cost > K(INTRA3, 2) * aside_->rough_cost) return std::swap(best_, aside_);
  if (best_->rough_cost < K(INTRA4, 1) * aside_->rough_cost) return;
  STAT(++g_stats[18];)
  if (quantiser_.estimate(source_, *best_) >= quantiser_.estimate(source_, *aside_)) std::swap(best_, aside_);
}

void Chooser::add_levels() {
  Trial& best = *best_;
  const auto code = [&](const Quantiser& quantiser, const Pixels& aim) {
    quantiser.quantise(aim, best, *around_, K(THOROUGH, 0), residual_);
    if (best.block.coded != 0) canvas_.add_residual(best.block, residual_.levels, best.pixels);
  };
  if (canvas_.header().step <= K(GUARDSTEP, 24)) return code(quantiser_, source_);
  const int stride = kSide * (canvas_.grid().columns() + 1);
  if (errors_.empty()) errors_.resize(stride * (kSide * canvas_.grid().rows() + kPatchHeight));
  int16_t* const errors = &errors_[(kSide * place_.row + kPatchHeight) * stride + kSide * (place_.column + 1)];
  spare_->pixels = best.pixels;
  code(quantiser_, source_);
  Pixels& aim = aside_->pixels;
  Levels sums;
  for (int round = 0, finer = 0;; ++round) {
    const int worst = kernels_.sum_patches(source_.data(), best.pixels.data(), errors, stride, sums.data());
    const bool faint = worst > 28 * (K(GUARD, 11) + K(EASE, 0.3) * round);
    const bool pale = kernels_.worst_square(&source_[kColourFirst], &best.pixels[kColourFirst]) > 16 * K(CGUARD, 16);
    if ((!faint && !pale) || finer == kFinerMax) return;
    STAT(++g_stats[19];)
    if (round == 0) aim = source_;
    if (faint && round < K(BOOSTS, 6)) {
      const int at = std::find_if(sums.begin(), sums.end(), [&](int sum) { return std::abs(sum) == worst; }) - sums.begin();
      for (int y = std::max(0, at / kSide - 6); y <= at / kSide; ++y)
        for (int x = std::max(0, at % kSide - 3); x <= at % kSide; ++x) aim[kSide * y + x] += (sums[at] > 0 ? 1 : -1) * K(BOOST, 12);
      best.error = kernels_.brightness_error(aim.data(), spare_->pixels.data()).squares;
    } else {
      if (!finer_quantisers_[finer]) finer_quantisers_[finer].emplace(canvas_, finer + 1);
      ++finer;
      if (K(RESET, 0)) aim = source_;
    }
    best.pixels = spare_->pixels;
    best.saving = -1;
    code(finer == 0 ? quantiser_ : *finer_quantisers_[finer - 1], aim);
  }
}

Trial& Chooser::choose(Place place, const Surroundings& around) {
  image_.fetch(kernels_, place, source_);
  place_ = place;
  around_ = &around;
  best_->rough_cost = kHopeless;
  STAT(++g_stats[0];)
  if (!around.key) choose_motion();
  if (best_->rough_cost > K(INTRAMIN, 6) * price_ && (around.key || is_intra(around.left.mode) || is_intra(around.above.mode) || best_->rough_cost > K(INTRASURE, 0) * price_ || (place.column + place.row) % 4 == 0)) try_intra();
  Trial& best = *best_;
  if (is_intra(best.block.mode))
    kernels_.extend_colour(borders_, best.block.mode, &best.pixels[kColourFirst]);
  else
    basis_.image.move_colour(kernels_, place, best.block.motion, best.pixels);
  best.block.cost = static_cast<uint8_t>(std::min(255.0F, best.rough_cost / price_));
  add_levels();
  STAT(g_stats[5] += best.block.coded != 0;) STAT(g_stats[6] += best.block.split;) STAT(g_stats[7] += is_intra(best.block.mode);) STAT(g_stats[8] += best.block.mode == Mode::kMoved;)
  return best;
}

}  // namespace sidelink::media::blocks
