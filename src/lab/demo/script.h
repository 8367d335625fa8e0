// What the demo plays: its street, its picture and its length.
#pragma once

#include "base/result.h"
#include "lab/scenario/scenario.h"

namespace sidelink::lab::demo {

inline constexpr CarId kSender{1};
inline constexpr CarId kReceiverShown{2};
// The same places in the convoy that uses both paths.
inline constexpr CarId kSenderOnBoth{5};
inline constexpr CarId kReceiverOnBoth{6};
// The third convoy is a roadside camera, a car that has turned, and the car that comes to their corner.
inline constexpr uint32_t kCornerConvoy = 2;
inline constexpr CarId kCarAtCorner{11};

struct Settings {
  std::filesystem::path clip;  // none: the drawn road
  std::filesystem::path folder = "out/demo";
  uint16_t port = 0;
  uint32_t duration_s = 20;
  uint32_t watched_s = 300;  // the most that a browser can keep it going
};

// Two convoys on the reference street, of which the second has resends, and a blind corner, for as long as
// the demo could last. Collision bursts come only from the tour and the buttons, so that each has a label on
// the page. The picture is sized for the cores.
Result<Scenario> make_scenario(const Settings& settings, uint32_t cores);

// One sentence on what is streamed, which says so if the picture was made smaller.
std::string describe_picture(const Scenario& scenario);

}  // namespace sidelink::lab::demo
