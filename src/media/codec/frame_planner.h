// Chooses each frame's grade and tiles: the finest that fits its bytes and its time without being too coarse,
// and has done so for a while. It learns from each tile how far the sizes that difficulty.h predicts are off
// for these pictures.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "media/codec/difficulty.h"
#include "media/codec/frame_budget.h"
#include "media/codec/layout.h"

namespace sidelink::media {

struct TilePlan {
  Tile tile;
  Grade grade = kFull;
  size_t place = 0;       // in the order of sending
  double step_share = 1;  // its step over the frame's
  bool key = false;
  int quantiser_max = 0;
  TileDifficulty difficulty;
  std::array<double, 2> scales{1, 1};  // expected bytes over typical ones: when predicted, and as a key frame

  // These take the frame's quantiser. No tile's own is coarser than its limit.
  int own_quantiser(int quantiser) const;
  double typical_bytes(int own, bool as_key) const;
  double bytes(int quantiser) const { return scales[key] * typical_bytes(own_quantiser(quantiser), key); }

  // The tile is then expected to have just that size at that quantiser of its own.
  void expect(int quantiser, size_t bytes);

  double sharpest_key_bytes() const { return typical_bytes(0, true); }
};

double bytes_of(std::span<const TilePlan> tiles, int quantiser);

// The frame's quantiser that brings those tiles nearest to that size.
int quantiser_for(std::span<const TilePlan> tiles, double bytes);

class FramePlanner {
 public:
  struct Scene {
    const DifficultyMap& difficulty;
    PictureSize size;
    Window band;
    bool key = false;
    bool by_rows = false;
  };
  struct Limits {
    FrameBudget budget;
    double area_max = 1;
    Narrowing cause = Narrowing::kNone;  // why fewer bytes than usual are wanted
    bool impatient = false;              // a finer grade is to be taken as soon as it fits
  };

  std::vector<TilePlan> plan(const Scene& scene, const Limits& limits);

  std::vector<TilePlan> tiles_of(Grade grade, const Scene& scene, const FrameBudget& budget) const;

  // That plan, but that its tiles from that place on give way to those of the softest grade.
  std::vector<TilePlan> softened(std::vector<TilePlan> plans, size_t first, const Scene& scene,
                                 const FrameBudget& budget) const;
  void fall_to_softest() { grade_ = kSoftest; }  // for when the last plan has proved too large

  // The frame's quantiser for those tiles, which must be the plan that is sent.
  int settle(std::span<const TilePlan> tiles, const FrameBudget& budget);

  Grade grade() const { return grade_; }  // of the last plan
  // Why the last plan is reduced, if it is.
  Narrowing cause() const { return cause_; }

  // As TilePlan::expect(), and later tiles are then expected to be more like this one.
  void learn(TilePlan& tile, int quantiser, size_t bytes);

 private:
  static constexpr size_t kPlaces = 12;

  void add_plans(std::span<const Tile> tiles, Grade grade, const Scene& scene, const FrameBudget& budget,
                 std::vector<TilePlan>& plans) const;
  Grade finest_for_bytes(const Scene& scene, const FrameBudget& budget) const;

  // The logarithms of TilePlan::scales, for each grade and place.
  std::array<std::array<std::array<double, 2>, kPlaces>, kSoftest + 1> levels_{};
  Grade grade_ = kFull;
  Narrowing cause_ = Narrowing::kNone;
  int quantiser_last_ = 0;
  double wanted_held_ = 0;  // the bytes that were wanted when the request last changed
  int fitting_frames_ = 0;  // in a row, for which a finer grade would have done
  int patience_ = 0;        // how many it takes
  int finest_frames_ = 0;   // in a row, that had the finest grade that their bytes allow
};

}  // namespace sidelink::media
