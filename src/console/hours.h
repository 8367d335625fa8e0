// One car's views in the order of time, and their sums by the hour, from its lines by stream, site and day.
#pragma once

#include "console/figures.h"

namespace sidelink::console {

struct Timeline {
  struct View {
    WallTime began{};  // to within about a minute
    WallTime ended{};
    SiteId site{};
    std::optional<StreamId> stream;  // without one, it is some time within that hour
    Video video{};
  };
  struct Hour {
    Video video{};
    bool shared_out = false;  // it has its part of a view that lasted into another hour
  };

  std::vector<View> views;
  std::map<WallTime, Hour> hours;
  Video untimed;  // from a release that told no times, or reported after its day was closed, or restarted in
                  // the view
};

Timeline timeline_of(const std::vector<ledger::BillLine>& lines);

}  // namespace sidelink::console
