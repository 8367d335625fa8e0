// The part of the camera's picture that a frame shows at full resolution. A frame that must be small shows
// the rest with less detail.
#pragma once

#include <cstdint>
#include <string_view>

namespace sidelink {

// Why a frame is reduced.
enum class Narrowing : uint8_t {
  kNone,
  kLoss,
  kSlowRadio,
  kSharedChannel,
  kSlowComputer,
  kHardPicture,
  kHalfRate,  // as kSharedChannel, and every second picture is skipped too
};

constexpr std::string_view describe(Narrowing cause) {
  switch (cause) {
    case Narrowing::kNone:
      return "";
    case Narrowing::kLoss:
      return "radio interference";
    case Narrowing::kSlowRadio:
      return "slow radio";
    case Narrowing::kSharedChannel:
      return "shared channel";
    case Narrowing::kSlowComputer:
      return "slow computer";
    case Narrowing::kHardPicture:
      return "too much detail";
    case Narrowing::kHalfRate:
      return "full channel, half rate";
  }
  return "";
}

// A rectangle of a picture, in pixels from its top left corner.
struct Window {
  uint16_t x = 0;
  uint16_t y = 0;
  uint16_t width = 0;
  uint16_t height = 0;

  bool operator==(const Window&) const = default;
};

// As it is first made, with no size, it stands for the whole of a picture of any size.
struct Coverage {
  uint16_t picture_width = 0;
  uint16_t picture_height = 0;
  Window window;
  Narrowing cause = Narrowing::kNone;
  bool still = false;  // nothing moves in the picture, so its camera may have frozen

  constexpr bool whole() const { return window.width == picture_width && window.height == picture_height; }
  constexpr bool fits() const {
    return window.x + window.width <= picture_width && window.y + window.height <= picture_height;
  }
  constexpr double share() const {
    return whole() ? 1 : 1.0 * window.width * window.height / picture_width / picture_height;
  }
  bool operator==(const Coverage&) const = default;
};

}  // namespace sidelink
