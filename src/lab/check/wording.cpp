#include "lab/check/wording.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "lab/check/figures.h"

namespace sidelink::lab::check {
namespace {

const char* reason_for(const std::string& cause) {
  constexpr const char* kAtRelay = "the relay was down, or dropped a repair that was too late";
  constexpr const char* kNotAsked = "the loss was not noticed in time to ask for a repair";
  constexpr const char* kRequestFailed = "the request for a repair was lost, or came too late";
  constexpr const char* kRepairLost = "the repair was lost on the cellular network";
  constexpr const char* kRepairLate = "the repair was delayed, and came too late";
  constexpr const char* kTooClose = "the frame was complete only at its deadline";
  static const std::map<std::string, const char*> kReasons{
      {"refused_cost", "a repair would have cost too much"},
      {"refused_late", "a repair would have come too late"},
      {"refused_floor", "the video was under its floor rate, so it earned no repairs"},
      {"refused_no_path", "a fault, a handoff or a spell of cellular delay had broken the repair path"},
      {"refused_new_path", "the viewer had just joined, and its repair path was not yet proved"},
      {"refused_crowded", "the cell was too crowded for a repair"},
      {"not_granted", "the sender heard the request, but sent no repair"},
      {"repair_off", "the direct link lost packets, and cellular repair was off"},
      {"partly_repaired", "only part of the frame was repaired"},
      {"never_asked", kNotAsked},
      {"partly_asked", kNotAsked},
      {"request_lost", kRequestFailed},
      {"request_late", kRequestFailed},
      {"upload_lost", kRepairLost},
      {"repair_lost", kRepairLost},
      {"spike", kRepairLate},
      {"arrived_late", kRepairLate},
      {"refused_at_relay", kAtRelay},
      {"release_unserved", kAtRelay},
      {"whole_but_not_shown", kTooClose},
      {"repaired_but_not_shown", kTooClose},
      {kChannelFull, "the radio channel was full, so the stream waited"},
      {kSkipped, "the picture was skipped, for want of room on the channel or in the stream's rate"},
      {"not_joined", "the viewer had not joined the stream, as at its start or while it hears no sender"},
      {"stopped_watching", "the viewer was just stopping"},
      {"not_sent", "the frame was never sent"},
      {"direct_late", "the direct link was too slow"},
      {"reference_missing", "an earlier frame that it builds on was missed"},
      {"receiver_stalled", "the receiving car's computer was held up"}};
  return kReasons.at(cause);
}

}  // namespace

std::string state_promise(const Json& summary, const std::string& promise) {
  if (promise == "frames") return "Frames are shown whole, in order and within 50 ms, or not at all.";
  if (promise == "once") return "Only packets that were asked for cross cellular, and each only once.";
  if (promise == "late_sent") return "No repair is sent that is sure to be late.";
  if (promise == "budget")
    return fmt::format("Cellular bytes stay under {:g}% of each stream, over any 10 s.",
                       100 * summary["run"]["budget_share"].get<double>());
  if (promise == "ledger") return "The ledger loses no cellular byte, and counts none twice.";
  return "Streams get their turn on the radio channel. If a relay fails, video goes on, and repairs resume "
         "within 2 s.";
}

std::vector<Reason> explain_misses(const Json& frames) {
  std::vector<Reason> reasons;
  for (const auto& [cause, count] : frames["causes"].items()) {
    const std::string words = reason_for(cause);
    const auto known = std::ranges::find(reasons, words, &Reason::words);
    Reason& reason = known != reasons.end() ? *known : reasons.emplace_back(Reason{words});
    reason.frames += count.get<uint64_t>();
    reason.in_burst += frames["causes_in_burst"].value(cause, uint64_t{0});
  }
  std::ranges::stable_sort(reasons, std::greater{}, &Reason::frames);
  return reasons;
}

std::string with_commas(uint64_t number) {
  std::string digits = std::to_string(number);
  for (size_t place = digits.size(); place > 3; place -= 3)
    digits.insert(digits.begin() + static_cast<ptrdiff_t>(place) - 3, ',');
  return digits;
}

}  // namespace sidelink::lab::check
