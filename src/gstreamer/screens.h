// The screens that one sidelinksrc feeds. The driver's are its video sinks or, if it has none, any sinks that
// take pixels. A pipeline can change at any time, so they are looked for before each picture.
#pragma once

#include <set>
#include <utility>
#include <vector>

#include "screen.h"

namespace sidelink::gstreamer {

class Screens {
 public:
  ~Screens() {
    keep({});
    mend();
  }

  // Gives each its gate, and posts an error if the pipeline is one that can show no road. False if a road
  // could then get to a screen that has no gate.
  bool survey(GstPad* from);

  // After a push has failed. Unlinks each failed branch that has no driver's screen, until leave(). False if
  // that cannot help, or if there is no such screen to go on for.
  bool cut_off_failures(GstPad* from);

  void blank();  // and waits a little for that, since a sink that is stopped next could no longer draw
  void leave();  // the same, and then lets them show other sources' pictures

 private:
  void keep(const std::set<GstBaseSink*>& sinks);
  void mend();

  std::mutex mutex_;
  std::set<GstBaseSink*> sinks_;                  // each with a reference
  std::vector<std::pair<GstPad*, GstPad*>> cut_;  // links, likewise
  bool refused_ = false;
};

}  // namespace sidelink::gstreamer
