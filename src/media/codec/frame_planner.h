// Chooses each frame's window and tiles: the widest that fits its bytes and its time without being too
// coarse. It learns from each tile how far the sizes that difficulty.h predicts are off for these pictures.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "media/codec/difficulty.h"
#include "media/codec/frame_budget.h"
#include "media/codec/layout.h"

namespace sidelink::media {

struct TilePlan {
  Window tile;
  size_t place = 0;  // in the order of sending
  bool at_horizon = false;
  bool key = false;
  int quantiser_max = 0;
  TileDifficulty difficulty;
  std::array<double, 2> scales{1, 1};  // expected bytes over typical ones: when predicted, and as a key frame

  // These take the frame's quantiser. The horizon's own is sharper than that, and none is coarser than its
  // limit.
  int own_quantiser(int quantiser) const;
  double bytes(int quantiser) const {
    return scales[key] * difficulty.typical_bytes(own_quantiser(quantiser), key);
  }

  // The tile is then expected to have just that size at that quantiser of its own.
  void expect(int quantiser, size_t bytes);

  double sharpest_key_bytes() const { return difficulty.typical_bytes(0, true); }
};

double bytes_of(std::span<const TilePlan> tiles, int quantiser);

// The frame's quantiser that brings those tiles nearest to that size.
int quantiser_for(std::span<const TilePlan> tiles, double bytes);

class FramePlanner {
 public:
  struct Scene {
    const DifficultyMap& difficulty;
    PictureSize size;
    Horizon horizon;
    bool key = false;
  };
  struct Limits {
    FrameBudget budget;
    double area_max = 1;
    Narrowing cause = Narrowing::kNone;  // why fewer bytes than usual are wanted
  };

  std::vector<TilePlan> plan(const Scene& scene, const Limits& limits);

  // Replaces the last plan, whose first tile proved too large. It gives nothing if there is no narrower
  // window.
  std::vector<TilePlan> plan_narrower(const Scene& scene, const Limits& limits);

  std::vector<TilePlan> tiles_of(Window window, const Scene& scene, const FrameBudget& budget) const;

  // The frame's quantiser for those tiles, which must be the plan that is sent.
  int settle(std::span<const TilePlan> tiles, const FrameBudget& budget);

  // Why the last plan covers less than the whole picture, if it does.
  Narrowing cause() const { return cause_; }

  // As TilePlan::expect(), and later tiles are then expected to be more like this one.
  void learn(TilePlan& tile, int quantiser, size_t bytes);

 private:
  static constexpr size_t kPlaces = 10;
  static constexpr size_t kUnset = SIZE_MAX;

  size_t widest_for_bytes(std::span<const Window> ladder, const Scene& scene,
                          const FrameBudget& budget) const;
  size_t widest_for_time(std::span<const Window> ladder, const Scene& scene, const Limits& limits) const;

  std::array<std::array<double, 2>, kPlaces> levels_{};  // the logarithms of TilePlan::scales, for each place
  size_t rung_ = kUnset;                                 // of the ladder of windows
  Narrowing cause_ = Narrowing::kNone;
  Window window_last_;
  int quantiser_last_ = 0;
  double wanted_last_ = 0;
  int frames_to_hold_ = 0;  // before the window may widen again
};

}  // namespace sidelink::media
