// Every kind of record, gathered by kind. A kind's position in its list is its tag in the file.
// Earlier releases' files must stay readable, so a list only grows at its end, and a kind keeps its fields.
#pragma once

#include <tuple>
#include <type_traits>
#include <vector>

#include "lab/record/events.h"
#include "lab/record/metered.h"
#include "lab/record/scene.h"

namespace sidelink::lab::record {

template <typename... Kinds>
class RecordSet {
 public:
  template <typename Kind>
  static constexpr uint8_t tag_of() {
    static_assert((std::is_same_v<Kind, Kinds> || ...));
    uint8_t tag = 0;
    (void)((std::is_same_v<Kind, Kinds> || (++tag, false)) || ...);
    return tag;
  }

  template <typename Kind>
  std::vector<Kind>& all() {
    return std::get<std::vector<Kind>>(lists_);
  }

  template <typename Kind>
  const std::vector<Kind>& all() const {
    return std::get<std::vector<Kind>>(lists_);
  }

  template <typename Visit>
  void for_each_list(Visit visit) {
    (visit(all<Kinds>()), ...);
  }

 private:
  std::tuple<std::vector<Kinds>...> lists_;
};

using ConvoyRecords =
    RecordSet<SourceStarted, Captured, Watching, Shown, Blanked, Moved, CarFault, LedgerAnswer, HeldEntry,
              DirectFrame, DirectMessage, DirectTotals, MeteredDatagram, SizeAsked, LegDelays, Scored,
              ClosedDay, LedgerVideo, Beacon, Claimed, Crowd, Narrowed, Refused, LedgerLegs, HeldVideo,
              SaidThin, Places, CountsLost, KeptEntry, Skipped, Air, Scene, Picked, SaidBarred>;
using RunRecords = RecordSet<SiteFault, RelayFigures, HarnessLag, BlackoutOfOne, PowerCut, Remark>;

}  // namespace sidelink::lab::record
