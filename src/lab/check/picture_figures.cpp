// How near each screen was to the camera's picture, at each frame's deadline.
#include "lab/check/figures.h"

namespace sidelink::lab::check {
namespace {

using Scores = std::map<std::pair<CarId, Instant>, const record::Scored*>;  // by sender and capture

void measure_viewing(const Convoy& convoy, const Viewing& viewing, const Scores& scores, FrameSums& sums) {
  const CarId sender = viewing.stream->sender;
  std::set<Instant> blanks;
  for (const record::Blanked& blanked : convoy.all<record::Blanked>())
    if (blanked.car == viewing.receiver && blanked.sender == sender) blanks.insert(blanked.at);

  const Frame* standing = nullptr;
  // `newest` is the last frame that had been made by that capture.
  const auto add_score = [&](Instant capture, const Frame& newest) {
    const auto found = scores.find({sender, capture});
    if (found == scores.end()) return;
    const record::Scored& scored = *found->second;
    uint32_t score = scored.view_lost;
    if (standing != nullptr) {
      const auto age = static_cast<size_t>(&newest - standing);
      const auto blank = blanks.upper_bound(standing->delivery(viewing.receiver).shown);
      const bool blanked =
          capture > standing->capture() && blank != blanks.end() && *blank <= capture + kFrameDeadline;
      if (!blanked && age < scored.frames.size()) score = scored.frames[age];
    }
    ++sums.picture_scores[score];
  };
  auto skipped = viewing.skipped.begin();
  for (const Frame& frame : viewing.frames) {
    for (; skipped != viewing.skipped.end() && *skipped < frame.capture(); ++skipped)
      add_score(*skipped, &frame == viewing.frames.data() ? frame : *(&frame - 1));
    if (frame.delivery(viewing.receiver).shown != kNever) standing = &frame;
    add_score(frame.capture(), frame);
  }
}

}  // namespace

void measure_pictures(const Convoy& convoy, Findings& findings) {
  Scores scores;
  for (const record::Scored& scored : convoy.all<record::Scored>()) scores[{scored.car, scored.at}] = &scored;
  if (scores.empty()) return;
  for (const Stream& stream : convoy.streams())
    for (const Viewing& viewing : stream.viewings)
      measure_viewing(convoy, viewing, scores, findings.groups[convoy.info().group].frames);
}

}  // namespace sidelink::lab::check
