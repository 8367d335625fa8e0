#include "media/blocks/guard.h"

#include "media/blocks/mender.h"

namespace sidelink::media::blocks {
namespace {

constexpr int kUnguardedStepMax = 24;

constexpr int kMendingsMax = 16;  // rounds, before the next finer step is tried

// A little more is let go in each of the first rounds, since part of a patch may be in macroblocks that are
// already sent. Errors are in tenths of a grey level, of a patch's mean.
constexpr int kLenientRounds = 9;
constexpr int kLeniency = 3;

// A patch that is far over its limit is likely to be a thing that has been dropped, and a faint one would not
// show with the limit's error. So the worst must end under it by twice what it was over, or by this.
constexpr int kMarginMax = 60;

// For the brightness or for the colours.
struct Rule {
  int first;  // of its samples
  int end;
  int patch_height;
  int error_max;

  int area() const { return kPatchWidth * patch_height; }
  int sum_max(int round) const {
    return area() * (error_max + kLeniency * std::min(round, kLenientRounds)) / 10;
  }

  // `worst` is the largest of the sums.
  std::optional<Fault> fault(const Levels& sums, int worst, int round) const {
    if (worst <= sum_max(round)) return std::nullopt;
    const auto* const found = std::find_if(sums.begin() + first, sums.begin() + end,
                                           [&](int sum) { return std::abs(sum) == worst; });
    return Fault{static_cast<int>(found - sums.begin()), *found, worst - sum_max(round)};
  }

  // What is left of the first round's fault, with its margin.
  std::optional<Fault> rest_of(Fault was, const Levels& sums, int round) const {
    const int sum = sums[was.last];
    const int excess = std::abs(sum) - sum_max(round) + std::min(2 * was.excess, area() * kMarginMax / 10);
    if (excess <= 0 || round >= kLenientRounds) return std::nullopt;
    return Fault{was.last, sum, excess};
  }
};

// A road user of 40 grey levels must keep 20. Its surroundings and the loop filter take some of the rest.
constexpr Rule kBrightness{0, kColourFirst, kPatchHeight, 105};
constexpr Rule kColours{kColourFirst, kSamples, kColourPatchHeight, 140};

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
  std::optional<Fault> first;
  int mendings_left = kMendingsMax;
  for (int round = 0;; ++round) {
    reconstruct();
    const int faintest = kernels.sum_patches(source.data(), trial.pixels.data(), brightness, sums.data());
    const int palest = kernels.sum_colour_patches(&source[kColourFirst], &trial.pixels[kColourFirst], colours,
                                                  &sums[kColourFirst]);
    std::optional<Fault> faint = kBrightness.fault(sums, faintest, round);
    const std::optional<Fault> pale = kColours.fault(sums, palest, round);
    if (round == 0) first = faint;
    if (!faint && first) faint = kBrightness.rest_of(*first, sums, round);
    if (!faint && !pale) return;
    if (mendings_left-- > 0) {
      for (const std::optional<Fault>& fault : {faint, pale})
        if (fault) add_mending_level(canvas_, source, *fault, finer, trial, residual);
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
