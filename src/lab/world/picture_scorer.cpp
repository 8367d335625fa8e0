#include "lab/world/picture_scorer.h"

#include <cmath>

#include "media/display/display.h"
#include "media/display/overlay.h"

namespace sidelink::lab {

record::Scored PictureScorer::score(const record::Captured& frame, const media::Picture& original,
                                    const media::DecodedFrame& decoded) {
  if (view_lost_.size() != original.size()) {
    view_lost_ = media::lost_view(original.size());
    recent_.clear();
  }
  // A frame that was shown at its deadline is still up at this one's if they were captured less far apart.
  media::Picture copy;  // fresh memory is slow to touch, so an outdated picture's is used again
  for (; !recent_.empty() && frame.at - recent_.back().capture > media::kViewLostAfter; recent_.pop_back())
    copy = std::move(recent_.back().picture);
  copy = *decoded.picture;
  recent_.push_front({frame.at, std::move(copy)});
  return score(frame, original);
}

record::Scored PictureScorer::score(const record::Captured& frame, const media::Picture& original) const {
  const auto hundredths = [](double db) { return static_cast<uint32_t>(std::lround(100 * db)); };
  record::Scored scored{frame.at, frame.car, frame.number, hundredths(media::psnr_db(original, view_lost_))};
  for (const Decoded& shown : recent_)
    scored.frames.push_back(hundredths(media::psnr_db(original, shown.picture)));
  return scored;
}

}  // namespace sidelink::lab
