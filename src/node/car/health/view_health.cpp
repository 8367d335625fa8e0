#include "node/car/health/view_health.h"

#include <fmt/core.h>

namespace sidelink::node {

ViewTrouble diagnose_view(const ViewHistory& view, const car::Troubles::Watched& link, Instant now) {
  const auto lately = [now](Instant at) { return now - at < kExplainAfter / 2; };
  if (link.held.lasts(now)) return ViewTrouble::kHeld;
  if (view.slow) return ViewTrouble::kSlowDecoder;
  if (now - view.shown < kExplainAfter) return ViewTrouble::kNone;
  if (lately(view.missed)) return view.missed_for;
  if (!lately(link.video_at)) return ViewTrouble::kNothingArrives;
  return link.key_wanted ? ViewTrouble::kNoKeyFrame : ViewTrouble::kIncomplete;
}

std::string explain_view(CarId sender, car::WatchState state, ViewTrouble own, SenderTrouble senders) {
  std::string said = senders == SenderTrouble::kNone
                         ? ""
                         : fmt::format("car {} says that {}", raw(sender), describe(senders));
  // A sender that names its own trouble has explained why no stream begins.
  if (own == ViewTrouble::kNone || (!said.empty() && state != car::WatchState::kWatching)) return said;
  if (state == car::WatchState::kWaiting)
    return fmt::format(
        "car {} offers no video: it is out of range, is not streaming, or gets no whole and fresh "
        "picture from its camera. After a new fleet key, this car may need credentials.csv to read its "
        "offers",
        raw(sender));
  if (state == car::WatchState::kJoining)
    return fmt::format(
        "car {} offers video but does not answer: it cannot hear us, rejects our credential, or makes no key "
        "frame in time",
        raw(sender));
  const std::string_view advice = own == ViewTrouble::kUnlabelled
                                      ? "; with your own decoder, call sidelink_frame_details() in on_decode"
                                      : "";
  return fmt::format("{} of car {} has been shown for 2 s: {}{}{}{}", how_much_shown(own), raw(sender),
                     describe(own), advice, said.empty() ? "" : "; ", said);
}

}  // namespace sidelink::node
