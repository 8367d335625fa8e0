#include "media/blocks/guard.h"

namespace sidelink::media::blocks {
namespace {

constexpr int kUnguardedStepMax = 24;

constexpr int kStress = 12;  // grey levels
constexpr int kStressesMax = 6;

// For the brightness or for the colours.
struct Rule {
  int first;  // of its samples
  int end;
  int side;
  int patch_height;
  int error_max;  // of a patch's mean

  // A little more is let go in each round, since part of a patch may be in macroblocks that are already sent.
  int sum_max(int round) const { return kPatchWidth * patch_height * (10 * error_max + 3 * round * 6 / K(NSTRESS,6)) / 10; }

  // Moves the patch with that sum of errors further from its prediction.
  void stress(const Levels& sums, int worst, Pixels& aim) const {
    const auto* const found = std::find_if(sums.begin() + first, sums.begin() + end,
                                           [&](int sum) { return std::abs(sum) == worst; });
    const int last = static_cast<int>(found - sums.begin());
    for (int y = 0; y < std::min(patch_height, (last - first) / kSide + 1); ++y)
      for (int x = 0; x < std::min(kPatchWidth, last % side + 1); ++x)
        aim[last - kSide * y - x] += *found > 0 ? K(STRESS,12) : -K(STRESS,12);
  }
};

// A road user of 40 grey levels must keep 20. Its surroundings and the loop filter take some of the rest.
constexpr Rule kBrightness{0, kColourFirst, kSide, kPatchHeight, 11};
constexpr Rule kColours{kColourFirst, kSamples, kHalf, kColourPatchHeight, 14};

}  // namespace

int16_t* Guard::Lines::turn_to(Place place) {
  if (place.column == 0) std::copy_n(&errors_[side_ * stride_], kPatchHeight * stride_, errors_.begin());
  return &errors_[kPatchHeight * stride_ + side_ * (place.column + 1)];
}

Guard::Guard(Canvas& canvas, const Effort& effort) : canvas_(canvas), effort_(effort) { follow_step(); }

void Guard::follow_step() {
  for (std::optional<Quantiser>& quantiser : quantisers_) quantiser.reset();
  quantisers_[0].emplace(canvas_, effort_, 0);
  if (guards_ || canvas_.step() <= kUnguardedStepMax) return;
  guards_ = true;
  for (int plane = 0; plane < Picture::kPlanes; ++plane)
    planes_[plane] = Lines(canvas_.grid().columns(), plane == 0 ? kSide : kHalf);
}

void Guard::add_levels(const Pixels& source, Place place, const Surroundings& around, bool guarded,
                       Trial& trial, Residual& residual) {
  int finer = 0;
  const auto quantise = [&](const Pixels& aim) {
    quantisers_[finer]->quantise(aim, trial, around, residual);
    if (trial.block.coded != 0) canvas_.add_residual(trial.block, residual.levels, trial.pixels);
  };
  if (!guards_ || !guarded || K(NOGUARD,0)) return quantise(source);

  const Kernels& kernels = canvas_.kernels();
  const ErrorPlanes brightness{planes_[0].turn_to(place), nullptr, planes_[0].stride()};
  const ErrorPlanes colours{planes_[1].turn_to(place), planes_[2].turn_to(place), planes_[1].stride()};
  const Pixels prediction = trial.pixels;
  Pixels aim;
  Levels sums;
  quantise(source);
  for (int round = 0;; ++round) {
    const int faintest = kernels.sum_patches(source.data(), trial.pixels.data(), brightness, sums.data());
    const int palest = kernels.sum_colour_patches(&source[kColourFirst], &trial.pixels[kColourFirst], colours,
                                                  &sums[kColourFirst]);
    const bool faint = faintest > kBrightness.sum_max(round);
    const bool pale = palest > kColours.sum_max(round);
    if ((!faint && !pale) || finer == kFinerMax) return;
    g_stat[20 + (round > 0)] += 1; g_stat[22] += round == 0 && pale; //STAT
    if (round == 0) aim = source;
    if (round < K(NSTRESS,6)) {
      if (faint) kBrightness.stress(sums, faintest, aim);
      if (pale) kColours.stress(sums, palest, aim);
      trial.error = kernels.brightness_error(aim.data(), prediction.data()).squares;
    } else if (!quantisers_[++finer]) {
      quantisers_[finer].emplace(canvas_, effort_, finer);
    }
    trial.pixels = prediction;
    trial.saving.reset();
    quantise(aim);
  }
}

}  // namespace sidelink::media::blocks
