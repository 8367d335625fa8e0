#include "media/blocks/guard.h"

#include "media/blocks/mender.h"

namespace sidelink::media::blocks {
namespace {

constexpr int kUnguardedStepMax = 24;

constexpr int kMendingsMax = 16;  // rounds, before the next finer step is tried
constexpr int kLenientRoundsMax = 9;

// For the brightness or for the colours.
struct Rule {
  int first;  // of its samples
  int end;
  int side;
  int patch_height;
  int error_max;  // of a patch's mean

  // A little more is let go in each round, since part of a patch may be in macroblocks that are already sent.
  int sum_max(int round) const {
    return kPatchWidth * patch_height * (10 * error_max + 3 * std::min(round, kLenientRoundsMax)) / 10;
  }

  Fault fault(const Levels& sums, int worst, int round) const {
    const auto* const found = std::find_if(sums.begin() + first, sums.begin() + end,
                                           [&](int sum) { return std::abs(sum) == worst; });
    return {static_cast<int>(found - sums.begin()), *found, worst - sum_max(round)};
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
  const auto reconstruct = [&] {
    if (trial.block.coded != 0) canvas_.add_residual(trial.block, residual.levels, trial.pixels);
  };
  quantisers_[0]->quantise(source, trial, around, residual);
  if (!guards_ || !guarded) return reconstruct();

  const Kernels& kernels = canvas_.kernels();
  const ErrorPlanes brightness{planes_[0].turn_to(place), nullptr, planes_[0].stride()};
  const ErrorPlanes colours{planes_[1].turn_to(place), planes_[2].turn_to(place), planes_[1].stride()};
  const Pixels prediction = trial.pixels;
  Levels sums;
  int mendings_left = kMendingsMax;
  for (int round = 0;; ++round) {
    reconstruct();
    const int faintest = kernels.sum_patches(source.data(), trial.pixels.data(), brightness, sums.data());
    const int palest = kernels.sum_colour_patches(&source[kColourFirst], &trial.pixels[kColourFirst], colours,
                                                  &sums[kColourFirst]);
    const bool faint = faintest > kBrightness.sum_max(round);
    const bool pale = palest > kColours.sum_max(round);
    if (!faint && !pale) return;
    if (mendings_left-- > 0) {
      for (const auto& [rule, worst] : {std::pair{kBrightness, faintest}, {kColours, palest}})
        if (worst > rule.sum_max(round))
          add_mending_level(canvas_, source, rule.fault(sums, worst, round), finer, trial, residual);
      trial.pixels = prediction;
      continue;
    }
    if (finer == kFinerMax) return;
    if (!quantisers_[++finer]) quantisers_[finer].emplace(canvas_, effort_, finer);
    trial.pixels = prediction;
    trial.saving.reset();
    quantisers_[finer]->quantise(source, trial, around, residual);
    mendings_left = kMendingsMax;
  }
}

}  // namespace sidelink::media::blocks
