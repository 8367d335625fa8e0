// Finds where the road vanishes, from a forward camera's pictures. Lane lines, kerbs, barriers and verges all
// point there, so each short straight edge votes for the points above it on its line. Where the pictures say
// nothing, as in fog or behind a lorry, the last answer stands. The first is the middle of the picture.
#pragma once

#include <optional>
#include <vector>

#include "media/codec/layout.h"

namespace sidelink::media {

class HorizonFinder {
 public:
  // Give it every picture. It looks at one in three.
  void learn(const Picture& picture);

  // It moves only when the road has moved by a good part of a macroblock, so that the window stands still.
  Horizon horizon() const { return horizon_; }

 private:
  // In pixels of the thumbnail.
  struct Edge {
    float x;
    float y;
    float run;  // how far its line goes to the right for each row upward
    float weight;
  };

  void find_edges();
  void vote();
  std::optional<Horizon> best_point() const;
  bool strays(double row) const;
  double bend_from(Horizon near) const;

  unsigned count_ = 0;  // of pictures
  Bytes thumbnail_;
  std::vector<Edge> edges_;
  std::vector<float> uprights_;   // how strong the upright edges are in each row of cells
  std::vector<float> from_left_;  // the fading votes of edges that rise to the right
  std::vector<float> from_right_;
  int finds_ = 0;  // looks that found a point
  double usual_row_ = 0;
  double bend_ = 0;  // how far the distant road lies to the right of where the near road points
  std::optional<Horizon> estimate_;
  Horizon horizon_;
};

}  // namespace sidelink::media
