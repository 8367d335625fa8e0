#include "media/blocks/chooser.h"

#include <cmath>

#include "media/blocks/meter.h"
#include "media/blocks/motion_search.h"

namespace sidelink::media::blocks {
namespace {

constexpr float kMeanBits = 8;  // for the one level that mends a prediction's mean

// Each kind of search is made only if the best prediction costs more than so many bits.
constexpr float kIntraBitsMin = 9;
constexpr float kInheritedBitsMin = 20;
constexpr float kSmoothBitsMin = 60;
constexpr float kSlopesBitsMin = 50;
// Among neighbours that are not intra, but for every other macroblock.
constexpr float kLoneIntraBitsMin = 60;
constexpr float kFarBitsMin = 100;
// And more than this share of the cheaper neighbour's, which is mostly the sensor's noise.
constexpr float kInheritedShareMin = 0.7F;
constexpr float kSlopesShareMin = 0.9F;
constexpr float kFarShareMin = 1.5F;

// What a step along the slopes must gain, from an inherited motion and from one that is already paid for.
constexpr float kFirstMoveBits = 6;
constexpr float kNextMoveBits = 2;
constexpr float kFarMoveCost = 1.5F;  // in absolute error, as a share of the root of a bit's price

// A rough cost misjudges an intra prediction, whose error is smooth. Up to this factor, a transform decides.
constexpr float kIntraDoubt = 1.8F;

}  // namespace

Chooser::Chooser(Canvas& canvas, const Image& image, const Basis& basis, const Effort& effort,
                 const Quantiser& quantiser)
    : canvas_(canvas),
      kernels_(canvas.kernels()),
      image_(image),
      basis_(basis),
      effort_(effort),
      quantiser_(quantiser),
      bit_price_(quantiser.bit_price()) {}

[[gnu::flatten]] bool Chooser::attempt(Mode mode, int candidate, Motion motion, bool smooth) {
  Trial& trial = *spare_;
  Macroblock block{
      .motion = motion, .mode = mode, .candidate = static_cast<uint8_t>(candidate), .smooth = smooth};
  Meter meter;
  code_prediction(meter, canvas_.model(), *around_, block);
  trial.block = block;
  trial.mode_cost = meter.bits * bit_price_;
  if (trial.mode_cost >= best_->rough_cost) return false;
  if (is_intra(mode))
    kernels_.extend_brightness(borders_, mode, trial.pixels.data());
  else
    basis_.image.move_brightness(kernels_, place_, motion, smooth, trial.pixels);
  const Error error = kernels_.brightness_error(source_->data(), trial.pixels.data());
  trial.error = error.squares;
  trial.saving.reset();
  const auto sum = static_cast<float>(error.sum);
  trial.rough_cost = trial.mode_cost + static_cast<float>(error.squares) -
                     std::max(0.0F, sum * sum / kColourFirst - kMeanBits * bit_price_);
  const bool doubtful = trial.rough_cost < effort_.doubt * best_->rough_cost && best_->rough_cost < kHopeless;
  if (doubtful ? quantiser_.estimate(*source_, trial) >= quantiser_.estimate(*source_, *best_)
               : trial.rough_cost >= best_->rough_cost)
    return false;
  std::swap(best_, spare_);
  return true;
}

// It is sent as a move from the nearest candidate.
bool Chooser::move_to(Motion motion) {
  if (motion == best_->block.motion) return false;
  const Candidates& candidates = around_->candidates;
  int nearest = 0;
  int least = INT32_MAX;
  for (int index = 0; index < candidates.count; ++index) {
    const Motion from = candidates.motions[index];
    const int distance = (2 * std::abs(motion.x - from.x) + 1) * (2 * std::abs(motion.y - from.y) + 1);
    nearest = distance < least ? index : nearest;
    least = std::min(least, distance);
  }
  return attempt(least == 1 ? Mode::kInherited : Mode::kMoved, nearest, motion, best_->block.smooth);
}

void Chooser::look_far() {
  const Grid& grid = canvas_.grid();
  const auto earlier = [&](int ahead) {
    return basis_.motions[std::min<size_t>(place_.row * grid.columns() + place_.column + ahead,
                                           basis_.motions.size() - 1)];
  };
  const std::array hints{Motion{}, grid.at({place_.column + 1, place_.row - 1}).motion, earlier(1),
                         earlier(grid.columns())};
  const auto move_cost = static_cast<int>(kFarMoveCost * std::sqrt(bit_price_));
  move_to(search_far({image_, basis_.image, place_, effort_.far_moves, effort_.scanned, move_cost},
                     best_->block.motion, hints));
}

void Chooser::refine() {
  for (int step = 0; step < effort_.slope_steps; ++step) {
    const float bits = best_->block.mode == Mode::kMoved ? kNextMoveBits : kFirstMoveBits;
    const Slopes slopes = kernels_.find_slopes(source_->data(), best_->pixels.data());
    if (!move_to(step_along(slopes, best_->block.motion, bit_price_, bits * bit_price_))) break;
  }
  const auto move_by = [&](int x, int y) {
    return move_to(motion_of(best_->block.motion.x + x, best_->block.motion.y + y));
  };
  for (int round = 0; round < effort_.polish_rounds; ++round) {
    const bool across = move_by(-1, 0) || move_by(1, 0);
    const bool down = move_by(0, -1) || move_by(0, 1);
    if (!across && !down) break;
  }
}

void Chooser::choose_motion() {
  const Surroundings& around = *around_;
  const bool smooth = place_.column > 0 ? around.left.smooth : around.above.smooth;
  const float usual = effort_.trust * bit_price_ *
                      static_cast<float>(std::min(around.left.rough_bits, around.above.rough_bits));
  for (int index = 0; index < around.candidates.count; ++index) {
    attempt(Mode::kInherited, index, around.candidates.motions[index], smooth);
    if (!costs_over(kInheritedBitsMin)) return;
    if (best_->rough_cost < kInheritedShareMin * usual) break;
  }
  if (costs_over(kFarBitsMin) && best_->rough_cost > kFarShareMin * usual) look_far();
  if (costs_over(kSlopesBitsMin) && best_->rough_cost > kSlopesShareMin * usual) refine();
  if (costs_over(kSmoothBitsMin) && (around.left.smooth != around.above.smooth ||
                                     ((place_.column + place_.row) & (effort_.smooth_apart - 1)) == 0))
    attempt(best_->block.mode, best_->block.candidate, best_->block.motion, !smooth);
}

void Chooser::try_intra() {
  borders_ = canvas_.borders(place_);
  std::swap(best_, aside_);
  best_->rough_cost = kHopeless;
  attempt(Mode::kSloped);
  if (best_->rough_cost < effort_.intra_hope * aside_->rough_cost)
    for (const Mode mode : {Mode::kFlat, Mode::kVertical, Mode::kHorizontal}) attempt(mode);
  if (best_->rough_cost < aside_->rough_cost) return;
  if (best_->rough_cost > kIntraDoubt * aside_->rough_cost ||
      quantiser_.estimate(*source_, *best_) >= quantiser_.estimate(*source_, *aside_))
    std::swap(best_, aside_);
}

Trial& Chooser::choose(const Pixels& source, Place place, const Surroundings& around) {
  source_ = &source;
  place_ = place;
  around_ = &around;
  best_->rough_cost = kHopeless;
  if (!around.key) choose_motion();
  const bool likely =
      is_intra(around.left.mode) || is_intra(around.above.mode) || (place.column + place.row) % 2 == 0;
  if (costs_over(likely ? kIntraBitsMin : kLoneIntraBitsMin)) try_intra();
  Trial& best = *best_;
  if (is_intra(best.block.mode))
    kernels_.extend_colour(borders_, best.block.mode, &best.pixels[kColourFirst]);
  else
    basis_.image.move_colour(kernels_, place, best.block.motion, best.pixels);
  best.block.rough_bits = static_cast<uint8_t>(std::min<float>(UINT8_MAX, best.rough_cost / bit_price_));
  return best;
}

}  // namespace sidelink::media::blocks
