// The lines with which a run ends, and the same words for its report.
#include <fmt/core.h>

#include "lab/check/rules.h"
#include "lab/check/wording.h"

namespace sidelink::lab::check {
namespace {

constexpr double kHarnessLagMsMax = 1;
constexpr size_t kReasonsListed = 4;

double number(const Json& value) { return value.get<double>(); }
std::string count(const Json& value) { return with_commas(value.get<uint64_t>()); }
std::string text(const Json& value) { return value.get<std::string>(); }
std::string percent(const Json& share) { return fmt::format("{:.2f}%", 100 * number(share)); }
std::string counted(const Json& value, const char* noun) {
  return fmt::format("{} {}{}", count(value), noun, value == 1 ? "" : "s");
}

std::string describe_outcome(const Json& frames) {
  const std::string repairs =
      frames["rescued"] == 0 ? "Repairs saved none" : "Repairs saved " + counted(frames["rescued"], "other");
  const std::string resends =
      frames["resent"] == 0 ? "" : fmt::format(", and resends saved {}", count(frames["resent"]));
  return fmt::format("Missed {} of {} frames ({}). {}{}. The view was blank {} of the time.",
                     with_commas(frames["due"].get<uint64_t>() - frames["shown"].get<uint64_t>()),
                     count(frames["due"]), percent(frames["missed_share"]), repairs, resends,
                     percent(frames["blank_share"]));
}

std::string list_reasons(const Json& frames) {
  std::string out;
  uint64_t others = 0;
  size_t listed = 0;
  for (const Reason& reason : explain_misses(frames)) {
    if (listed++ < kReasonsListed) {
      out += fmt::format("{:>10} missed because {}\n", with_commas(reason.frames), reason.words);
    } else {
      others += reason.frames;
    }
  }
  return others == 0 ? out : out + fmt::format("{:>10} missed for other reasons\n", with_commas(others));
}

std::string list_cases(const Json& cases, const std::string& promise, const char* prefix) {
  std::string out;
  for (const Json& each : cases)
    if (each["promise"] == promise)
      out += fmt::format("          {} {}, first at {:.3f} s: {} [{}.{}]\n", prefix,
                         counted(each["count"], "time"), number(each["examples"][0]["at_s"]),
                         text(each["examples"][0]["what"]), promise, text(each["clause"]));
  return out;
}

std::string describe_recoveries(const Json& summary) {
  const double slowest = number(summary["failover_ms_max"]);
  const double whole = number(summary["failovers"]["whole_wait_ms_max"]);
  if (whole == 0) return "No relay that was in use failed.";
  std::string out = summary["failovers"]["recoveries"] == 0
                        ? "No recovery was completed."
                        : fmt::format("The slowest recovery took {:.0f} ms.", slowest);
  if (whole >= slowest + 1)
    out += fmt::format(
        " That leaves out time with no working relay in reach, cases set aside, and cars that stopped "
        "watching first. With those, the longest wait for repairs was {:.0f} ms.",
        whole);
  return out;
}

// The figures that show a promise to have held. Beside a broken one they would mislead, so it has only its
// cases.
std::string evidence(const Json& summary, const std::string& promise) {
  if (summary["violations"][promise] != 0) return {};
  const Json& cellular = summary["cellular"];
  if (promise == "frames")
    return fmt::format("The oldest of the {} shown was {:.1f} ms old.", count(summary["frames"]["shown"]),
                       number(summary["frames"]["age_ms"]["max"]));
  if (promise == "once")
    return fmt::format("A slow packet can be taken for a lost one: {} of repair bytes were not needed.",
                       percent(cellular["spurious_share"]));
  if (promise == "late_sent") {
    const Json batches = summary["late_sent_excused"].size();
    return fmt::format(
               "Delays cannot be foreseen: {} of repair bytes were needed, but saved no frame. With those "
               "not needed, {} were wasted.",
               percent(cellular["late_share"]),
               percent(number(cellular["late_share"]) + number(cellular["spurious_share"]))) +
           (batches == 0 ? ""
                         : fmt::format(" A process was frozen as it sent {}, which the promise allows.",
                                       counted(batches, "time")));
  }
  if (promise == "budget")
    return fmt::format("They were {} overall, and {:.3f}% at worst.", percent(cellular["share"]),
                       100 * number(cellular["worst_window_share"]));
  if (promise == "ledger") {
    const Json& unanswered = summary["ledger"]["cars_unanswered"];
    return fmt::format("It is within {:.3f}% of an independent count.",
                       100 * number(summary["ledger"]["gap_share"])) +
           (unanswered == 0 ? " The bill closed."
                            : fmt::format(" The bill did not close. It could not be sure about {}.",
                                          counted(unanswered, "car")));
  }
  return describe_recoveries(summary);
}

}  // namespace

Json put_in_words(const Json& summary) {
  Json promises;
  for (const char* promise : kPromises)
    promises[promise] = {{"words", state_promise(summary, promise)},
                         {"evidence", evidence(summary, promise)}};
  Json reasons = Json::array();
  for (const Reason& reason : explain_misses(summary["frames"]))
    reasons.push_back({{"words", reason.words}, {"frames", reason.frames}, {"in_burst", reason.in_burst}});
  return {{"outcome", describe_outcome(summary["frames"])}, {"promises", promises}, {"reasons", reasons}};
}

std::string write_verdict(const Json& summary) {
  const Json& run = summary["run"];
  std::string out = fmt::format(
      "{}: {} ({}, seed {}, {:g} s, {}, {})\n", summary["passed"] == true ? "PASS" : "FAIL",
      text(run["scenario"]), run["mode"] == "sim" ? "simulated" : "real processes", run["seed"].dump(),
      number(run["duration_s"]), counted(run["cars"], "car"), counted(run["sites"], "relay"));
  for (const auto& [promise, violations] : summary["violations"].items()) {
    out += fmt::format("  {:<8}{}\n", violations == 0 ? "held" : "BROKEN", state_promise(summary, promise));
    if (violations == 0) out += fmt::format("          {}\n", evidence(summary, promise));
    out += list_cases(summary["violation_details"], promise, "Broken");
    out += list_cases(summary["set_aside"], promise, "Set aside, as the promise allows,");
  }
  out += describe_outcome(summary["frames"]) + "\n" + list_reasons(summary["frames"]);
  if (const Json corners = summary.value("corners", Json()); !corners.is_null())
    out += fmt::format(
        "A view round a corner was due in {} of {}. Its camera was picked 3 s before the corner in {}, and "
        "was on "
        "the screen then in {}. A camera on another road was shown in {}.\n",
        count(corners["due"]), counted(corners["drives"], "drive"), count(corners["picked_in_time"]),
        count(corners["shown_in_time"]), count(corners["wrong"]));
  if (const double lag = number(summary["harness_lag_ms_p99"]); lag > kHarnessLagMsMax)
    out +=
        fmt::format("This machine was too small for the run: the emulator was often {:.1f} ms late.\n", lag);
  return out;
}

}  // namespace sidelink::lab::check
