#include "media/codec/reference_store.h"

#include <algorithm>

#include "media/codec/layout.h"
#include "media/codec/reference_planner.h"

namespace sidelink::media {

const Picture& Reference::add(Tile tile, const blocks::Canvas& canvas, FrameNumber age) {
  Picture& small = legacy.note(tile, static_cast<int>(age), canvas.grid(), canvas.model());
  if (tile.halvings == 0) {
    canvas.copy_to(picture, tile.window);
  } else {
    if (small.size() != tile.coded_size()) small = Picture(tile.coded_size());
    canvas.copy_to(small, whole_of(small.size()));
    spread(small, tile, picture);
  }
  return small;
}

const blocks::Basis& BasisMaker::make(Tile tile, const Reference* reference, FrameNumber age) {
  basis_.image = {};
  if (reference == nullptr) return basis_;
  if (tile.halvings == 0) {
    basis_.image = blocks::Image(reference->picture, tile.window.x, tile.window.y);
  } else if (const Picture* const kept = reference->legacy.small_of(tile)) {
    basis_.image = blocks::Image(*kept);
  } else {
    shrink(reference->picture, tile, small_);
    basis_.image = blocks::Image(small_);
  }
  reference->legacy.hand_on(tile, static_cast<int>(age), basis_);
  return basis_;
}

const Reference* ReferenceStore::find(FrameNumber number) const {
  const auto found = std::ranges::find(frames_, number, &Frame::number);
  return found == frames_.end() ? nullptr : &found->kept;
}

Reference& ReferenceStore::draft(PictureSize size) {
  if (draft_.picture.size() != size) {
    draft_.picture = Picture(size);
    draft_.legacy.resize(size);
  }
  return draft_;
}

void ReferenceStore::keep(FrameNumber number, std::optional<FrameNumber> reference) {
  Frame made{number, std::exchange(draft_, {})};
  const auto outdated = [&](const Frame& frame) { return !stays_kept(frame.number, number, reference); };
  // Fresh memory is slow to touch, so an outdated picture becomes the next draft.
  if (const auto spare = std::ranges::find_if(frames_, outdated); spare != frames_.end())
    draft_ = std::move(spare->kept);
  std::erase_if(frames_, outdated);
  frames_.push_back(std::move(made));
}

}  // namespace sidelink::media
