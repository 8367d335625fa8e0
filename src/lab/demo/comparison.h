// Draws, frame by frame, the camera beside what one receiver shows with and without its repaired frames, and
// what its counterpart shows in a convoy that uses both paths.
//
// Leaving repaired frames out is a fair picture of the direct link alone: the encoder builds only on frames
// that were acknowledged, so without repair a damaged frame would cost itself and no other. (In an outage the
// encoder would have kept its frames small for a little longer.)
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "base/time.h"
#include "lab/pictures/side_by_side.h"

namespace sidelink::lab::demo {

struct FrameFate {
  media::Picture captured;
  std::optional<media::Picture> shown;
  bool repaired = false;
  std::optional<media::Picture> shown_on_both;
};

class Comparison {
 public:
  explicit Comparison(double fps) : interval_(from_seconds(1 / fps)) {}

  media::Picture add(const FrameFate& frame);
  nlohmann::json figures() const;

 private:
  struct ViewId {
    std::optional<media::Picture> picture;  // none while it is lost
    Duration age{};
    uint64_t missed = 0;
  };

  Panel advance(ViewId& view, const char* label, const media::Picture* shown) const;

  Duration interval_;
  uint64_t frames_ = 0;
  ViewId direct_;
  ViewId repaired_;
  ViewId both_;
};

}  // namespace sidelink::lab::demo
