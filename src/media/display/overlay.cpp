#include "media/display/overlay.h"

#include <algorithm>

#include "media/display/display.h"

namespace sidelink::media {
namespace {

constexpr Colour kAmber{178, 44, 168};
constexpr Colour kCyan{170, 166, 56};  // unlike any marking on a road
// WCAG's flash is a change of 0.1 in relative luminance, or one to or from a saturated red. Both notices have
// 0.094, and a dimmed road has from 0 to 0.19.
constexpr Colour kBrickRed{91, 120, 152};
constexpr Colour kNoticeGrey{90, 134, 123};
constexpr Colour kPink{0, 125, 138};  // at any brightness
constexpr uint8_t kDimmedMax = 119;
constexpr uint8_t kBlack = 16;
constexpr Duration kMarkingHeld = 2s;

Box all_of(const Picture& picture) { return {0, 0, picture.width(), picture.height()}; }

int strip_height(int letter_scale) { return even(letter_scale * (Text::kLetterHeight + 6)); }

// The dashes change only colour, so they hide nothing. Only the ends are solid.
void mark_edge(Picture& picture, int row) {
  constexpr int kDash = 8;  // in samples of colour
  if (row <= 0 || row >= picture.height()) return;
  for (int x = 0; x < picture.width(1); ++x) {
    if (x / kDash % 3 != 0) continue;
    picture.row(1, row / 2)[x] = kCyan.u;
    picture.row(2, row / 2)[x] = kCyan.v;
  }
  const int length = even(picture.width() / 64);
  for (const int x : {0, picture.width() - length}) fill(picture, {x, even(row), length, 2}, kCyan);
}

void mark_reduced(Picture& picture, const Coverage& coverage, int letter_scale, int top) {
  std::string reason = "REDUCED DETAIL";
  if (const std::string_view cause = describe(coverage.cause); !cause.empty())
    reason.append(": ").append(cause);
  const int height = strip_height(letter_scale);
  const Text words = Text(reason, letter_scale).fitted(picture.width() - height);
  const int width = even(words.width() + height);
  // The sky has room, unless the camera looks down. Then the bonnet has.
  const Box corner{picture.width() - width,
                   coverage.window.y >= top + height ? top : picture.height() - height, width, height};
  fill(picture, corner, kSlate);
  words.draw_centred(picture, corner, kWhite);
  if (picture.size() != PictureSize{coverage.picture_width, coverage.picture_height}) return;
  mark_edge(picture, coverage.window.y - 2);
  mark_edge(picture, coverage.window.y + coverage.window.height);
}

}  // namespace

Coverage SteadyMarking::of(const Coverage& coverage, Instant now) {
  const bool held = now - reduced_at_ < kMarkingHeld;
  if (!held) unseen_since_ = coverage.whole() ? kNever : now;
  if (coverage.whole()) {
    if (unseen_since_ != kNever) reduced_at_ = std::max(reduced_at_, now);
    return held ? marked_ : coverage;
  }
  const Narrowing cause = now - cause_seen_at_ < kMarkingHeld ? marked_.cause : coverage.cause;
  if (cause == coverage.cause) cause_seen_at_ = now;
  reduced_at_ = std::max(reduced_at_, now);
  marked_ = coverage;
  marked_.cause = cause;
  return marked_;
}

void SteadyMarking::note_shown(Instant of_frame, Instant at) {
  if (of_frame < unseen_since_) return;
  unseen_since_ = kNever;
  reduced_at_ = std::max(reduced_at_, at);
}

void dim(Picture& picture) {
  const std::span<uint8_t> all = picture.bytes();
  const size_t area = static_cast<size_t>(picture.width()) * picture.height();
  for (uint8_t& luma : all.first(area)) luma = std::min<uint8_t>(kDimmedMax, luma / 2 + kBlack / 2);
  for (uint8_t& chroma : all.subspan(area)) chroma = chroma / 4 + chroma / 8 + 80;  // 128 is no colour
}

void draw_overlay(Picture& picture, const Overlay& overlay) {
  if (overlay.dimmed) dim(picture);
  const int letter_scale = overlay.enlargement * std::max(1, picture.height() / 240);
  const int height = strip_height(letter_scale);
  if (overlay.corner)
    draw_corner_label(picture, *overlay.corner, {0, 0, picture.width(), height}, letter_scale);
  const int banner = overlay.corner ? height : 0;
  if (!overlay.coverage.whole())
    mark_reduced(picture, overlay.coverage, letter_scale, banner + (overlay.warning.empty() ? 0 : height));
  if (!overlay.caption.empty()) {
    const int room = picture.width() - height - (overlay.corner ? picture.height() / 4 : 0);
    const Text words = Text(overlay.caption, letter_scale).fitted(room);
    const Box corner{0, picture.height() - height, even(words.width() + height), height};
    fill(picture, corner, kSlate);
    words.draw_centred(picture, corner, kWhite);
  }
  if (!overlay.warning.empty()) {
    const Box top{0, banner, picture.width(), height};
    fill(picture, top, kAmber);
    Text(overlay.warning, letter_scale).draw_centred(picture, top, kBlack);
  }
}

Picture lost_view(PictureSize size, std::string_view reason, std::optional<uint8_t> pale) {
  Picture picture(size);
  const int scale = size.width / 100;
  const uint8_t ink = pale ? kBlack : kWhite;
  if (reason == kNoCameraAheadText || reason == kLookingText || reason == kNoCornerText) {
    fill(picture, all_of(picture), pale ? Colour{*pale} : kNoticeGrey);
    Text(reason, scale / 2).draw_centred(picture, all_of(picture), ink);
    return picture;
  }
  fill(picture, all_of(picture), pale ? Colour{*pale, kPink.u, kPink.v} : kBrickRed);
  Text(kViewLostText, scale).draw_centred(picture, all_of(picture), ink);
  Text(reason, scale / 2).draw_centred(picture, {0, size.height / 2, size.width, size.height / 2}, ink);
  return picture;
}

}  // namespace sidelink::media
