#include "lab/demo/comparison.h"

#include "media/display/display.h"

namespace sidelink::lab::demo {

media::Picture Comparison::add(const FrameFate& frame) {
  ++frames_;
  const media::Picture* shown = frame.shown ? &*frame.shown : nullptr;
  return side_by_side({{"Camera", fmt::format("{:.1f} s", to_seconds(interval_ * frames_)), &frame.captured},
                       advance(direct_, "Direct link alone", frame.repaired ? nullptr : shown),
                       advance(repaired_, "Cellular repairs", shown),
                       advance(both_, "Both paths", frame.shown_on_both ? &*frame.shown_on_both : nullptr)});
}

Panel Comparison::advance(ViewId& view, const char* label, const media::Picture* shown) const {
  if (shown != nullptr) {
    view.picture = *shown;
    view.age = {};
  } else {
    ++view.missed;
    view.age += interval_;
    if (view.age + interval_ / 2 >= media::kViewLostAfter) view.picture.reset();  // at the nearest frame
  }
  return {label, fmt::format("{} missed", view.missed), view.picture ? &*view.picture : nullptr};
}

nlohmann::json Comparison::figures() const {
  const auto describe = [](const ViewId& view) {
    return nlohmann::json{{"missed", view.missed}, {"lost", !view.picture}};
  };
  return {{"frames", frames_},
          {"direct", describe(direct_)},
          {"repaired", describe(repaired_)},
          {"both", describe(both_)}};
}

}  // namespace sidelink::lab::demo
