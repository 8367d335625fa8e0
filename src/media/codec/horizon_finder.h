// Learns the row at which the road vanishes, from a forward camera's pictures. Lane lines, kerbs, barriers
// and verges all point there, so each short straight edge votes for the points above it on its line.
//
// One picture can be far off, as on a hairpin. But the camera is bolted to its car, so the answer is the rows
// among which nearly all finds of the last minutes lie. It begins as most of the picture, and closes in.
// A hill moves the road at once, though, so the rows also take in the sure finds of the last seconds.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "media/codec/layout.h"

namespace sidelink::media {

class HorizonFinder {
 public:
  // `remembered` is what rows() gave in an earlier run. The camera may have been moved since, so that is
  // trusted only as far as a few seconds of pictures.
  explicit HorizonFinder(std::optional<HorizonRows> remembered);
  HorizonFinder() : HorizonFinder(std::nullopt) {}

  // Give it every picture. It looks at one in three.
  void learn(const Picture& picture);

  // They move only by a good part of a macroblock, so that the band stands still.
  HorizonRows rows() const { return rows_; }

 private:
  static constexpr int kBinsDown = 90;

  // In pixels of the thumbnail.
  struct Edge {
    float x;
    float y;
    float run;  // how far its line goes to the right for each row upward
    float weight;
  };

  struct Find {
    Horizon point;
    double sureness = 0;  // from 0 to 1
  };

  void find_edges();
  void vote();
  std::optional<Find> best_point() const;
  void add_finds(HorizonRows rows, double weight);
  double quantile(double share) const;
  HorizonRows likely_rows() const;

  unsigned count_ = 0;  // of pictures
  Bytes thumbnail_;
  Bytes scene_;  // the last thumbnail that differed much from the scene before it
  int looks_at_scene_ = 0;
  std::vector<Edge> edges_;
  std::vector<float> uprights_;   // how strong the upright edges are in each row of cells
  std::vector<float> from_left_;  // the fading votes of edges that rise to the right
  std::vector<float> from_right_;
  std::optional<Horizon> last_;
  std::array<double, kBinsDown> finds_{};  // for each row of bins; they fade
  std::deque<double> recent_;              // the rows of the last sure finds
  HorizonRows rows_;
};

}  // namespace sidelink::media
