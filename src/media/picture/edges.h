// A picture as the steps in brightness between coarse cells. Each step is measured against the picture's own
// contrast, since an encoder's errors grow with that, and a strong one counts for less than its height. So a
// dim road that goes by changes them as a bright one does, and an encoder or a change of light hardly does.
#pragma once

#include <array>
#include <span>

#include "media/picture/picture.h"

namespace sidelink::media {

class Edges {
 public:
  static constexpr int kBands = 45;
  using Outline = std::array<uint8_t, 128>;
  struct Pair {
    const Edges& one;
    const Edges& other;
  };

  struct Echo {
    double overall = 0;     // a live picture's is mostly about 0.2
    double everywhere = 0;  // what three columns in four reach; a live picture's is mostly about 0
  };

  explicit Edges(const Picture& picture);

  bool flat() const { return flat_; }
  // Sums of each band's steps under random signs. Pictures that are alike have outlines that are alike.
  Outline outline() const;
  int rough_distance(const Edges& other) const;  // which is quick, to find those that are worth comparing
  // The mean change. Steps downward are left out, here, in outline() and in jump_to(), since a rolling
  // shutter turns a lamp's flicker into stripes that do come again.
  double distance(const Edges& other) const { return distance(other, other); }
  double distance(const Edges& one, const Edges& other) const;  // from a blend of the two
  // The same from one, less the share that goes if that is moved up or down a little, as a camera shakes.
  double steadied_distance(const Edges& other) const;
  // Whether edges have changed in more rows and columns than print fills, and by more than noise or an
  // encoder changes them. `bits` is what that was given for each pixel in a second.
  // `earlier` has a picture from just before each of the two, where most changes must show as well.
  bool differ(const Edges& other, const Pair& earlier, double bits, double margin = 1) const;
  // Whether this is that old picture, or a blend of it and the last, rather than the next after the last. It
  // holds however large the encoder's errors are, if the jump is larger.
  bool jump_to(const Edges& old, const Edges& last) const;
  // How much of what is new in this one, beyond the `recent` ones, is in one of the `old`. It is a
  // correlation, so it finds an old picture that has been blended in at any weight.
  Echo echo(std::span<const Edges* const> recent, std::span<const Edges* const> old) const;

 private:
  static constexpr int kColumns = 80;
  static constexpr int kStrips = 4;                 // of a band
  using Strip = std::array<uint8_t, kColumns / 2>;  // the brightness along it
  static constexpr int kTileColumns = 10;
  static constexpr int kTileBands = 5;
  using Tiles = std::array<float, size_t{kColumns / kTileColumns} * (kBands / kTileBands)>;
  using Noise = std::array<float, 2>;  // the most that it changes a step to the right, and one downward
  using Band = std::array<uint8_t, size_t{2} * kColumns>;  // the steps to the right, and then those downward
  using Steps = std::array<int16_t, size_t{kBands} * kColumns>;
  using Largest = std::array<uint8_t, kBands>;  // change in each band

  Steps steps() const;  // to the right, in quarters
  Noise noise_beside(const Edges& other) const;
  bool is_mostly(const Edges& other) const;
  bool shares_scene(const Edges& other) const;
  bool recurs(const Edges& other, const Pair& earlier, int band, uint8_t least) const;
  bool only_sparkles(const Edges& other, const Pair& earlier, const Largest& largest, double error) const;
  Tiles tiles_beside(const Edges& other, int first) const;
  int changed_strips(const Edges& other, int band, double error, const Noise& noise) const;

  bool flat_ = true;
  float unit_ = 1;   // in grey levels
  float print_ = 0;  // the contrast that its few strongest bands add
  std::array<uint8_t, 640> sample_{};
  std::array<Band, kBands> bands_{};
  std::array<Strip, size_t{kStrips} * kBands> strips_{};
};

}  // namespace sidelink::media
