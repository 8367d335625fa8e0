// What is drawn over a decoded picture before a driver sees it, and the picture that stands for a lost view.
#pragma once

#include <optional>
#include <string>

#include "base/coverage.h"
#include "base/time.h"
#include "media/display/corner_label.h"
#include "media/display/drawing.h"

namespace sidelink::media {

struct Overlay {
  Coverage coverage;
  std::string caption;  // whose camera it is, for the bottom left corner
  std::string warning;  // for a strip along the top
  int enlargement = 1;  // of the words, for a picture that will be shown much smaller
  bool dimmed = false;  // the road under them, as FlashGuard asks
  std::optional<CornerPlan> corner;

  bool empty() const { return coverage.whole() && caption.empty() && warning.empty() && !dimmed && !corner; }
};

// Frames may be reduced and full by turns. This keeps the marking up, and its cause the same, so that it does
// not flicker.
class SteadyMarking {
 public:
  // What to draw on a frame that has that coverage.
  Coverage of(const Coverage& coverage, Instant now);
  // The frame of that time reached the screen `at` that one. A marking's two seconds do not begin until one
  // that bears it has.
  void note_shown(Instant of_frame, Instant at);

 private:
  Coverage marked_;
  Instant reduced_at_ = kLongAgo;
  Instant cause_seen_at_ = kLongAgo;
  Instant unseen_since_ = kNever;  // the marking began, and no picture with it has been shown
};

// Halves the picture's brightness and contrast. Colour loses a little more, or a bright yellow would flash.
void dim(Picture& picture);

// Says in a corner that the picture is reduced and why, marks where its sharp rows end, and adds the other
// words.
void draw_overlay(Picture& picture, const Overlay& overlay);

// These reasons are no failure, and must not look like one. They stand alone, on grey.
inline constexpr std::string_view kNoCameraAheadText = "NO CAMERA AHEAD";
inline constexpr std::string_view kNoCornerText = "NO CAMERA AT A CORNER";
inline constexpr std::string_view kLookingText = "LOOKING FOR THE CAR AHEAD";

// Says that the view is lost, and under that why, if a reason is given. A `pale` one has dark words on that
// level of luma, as NoticeTurns asks.
Picture lost_view(PictureSize size, std::string_view reason = {}, std::optional<uint8_t> pale = {});

}  // namespace sidelink::media
