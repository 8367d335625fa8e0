#include "media/codec/reference_store.h"

#include <algorithm>

#include "media/codec/reference_planner.h"

namespace sidelink::media {

const Picture* ReferenceStore::find(FrameNumber number) const {
  const auto found = std::ranges::find(frames_, number, &Frame::number);
  return found == frames_.end() ? nullptr : &found->picture;
}

Picture& ReferenceStore::draft(PictureSize size) {
  if (draft_.size() != size) draft_ = Picture(size);
  return draft_;
}

void ReferenceStore::keep(FrameNumber number, std::optional<FrameNumber> reference) {
  Frame made{number, std::exchange(draft_, {})};
  const auto outdated = [&](const Frame& frame) { return !stays_kept(frame.number, number, reference); };
  // Fresh memory is slow to touch, so an outdated picture becomes the next draft.
  if (const auto spare = std::ranges::find_if(frames_, outdated); spare != frames_.end())
    draft_ = std::move(spare->picture);
  std::erase_if(frames_, outdated);
  frames_.push_back(std::move(made));
}

}  // namespace sidelink::media
