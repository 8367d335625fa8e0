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
  for (const Frame& frame : viewing.frames) {
    if (frame.delivery(viewing.receiver).shown != kNever) standing = &frame;
    const auto found = scores.find({sender, frame.capture()});
    if (found == scores.end()) continue;
    const record::Scored& scored = *found->second;
    uint32_t score = scored.view_lost;
    if (standing != nullptr) {
      const auto age = static_cast<size_t>(&frame - standing);
      const auto blank = blanks.upper_bound(standing->delivery(viewing.receiver).shown);
      const bool blanked = age > 0 && blank != blanks.end() && *blank <= frame.deadline();
      if (!blanked && age < scored.frames.size()) score = scored.frames[age];
    }
    ++sums.picture_scores[score];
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
