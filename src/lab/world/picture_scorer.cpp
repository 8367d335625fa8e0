#include "lab/world/picture_scorer.h"

#include <cmath>

#include "media/display/display.h"
#include "media/display/side_by_side.h"

namespace sidelink::lab {

record::Scored PictureScorer::score(const record::Captured& frame, const media::Picture& original,
                                    const media::Picture& decoded) {
  if (view_lost_.size() != original.size()) {
    view_lost_ = media::full_view(nullptr, original.size());
    recent_.clear();
  }
  // A frame that was shown at its deadline is still up at this one's if they were captured less far apart.
  while (!recent_.empty() && frame.at - recent_.back().first > media::kViewLostAfter) recent_.pop_back();
  recent_.emplace_front(frame.at, decoded);

  const auto score_of = [&](const media::Picture& shown) {
    return static_cast<uint32_t>(std::lround(100 * media::psnr_db(original, shown)));
  };
  record::Scored scored{frame.at, frame.car, frame.number, score_of(view_lost_)};
  for (const auto& [capture, picture] : recent_) scored.frames.push_back(score_of(picture));
  return scored;
}

}  // namespace sidelink::lab
