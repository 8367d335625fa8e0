// The few lines with which a run ends.
#include <fmt/core.h>

#include "lab/check/summary.h"

namespace sidelink::lab::check {
namespace {

constexpr double kHarnessLagMsMax = 1;
constexpr size_t kCausesListed = 4;

double number(const Json& value) { return value.get<double>(); }
std::string text(const Json& value) { return value.get<std::string>(); }
std::string percent(const Json& share) { return fmt::format("{:.2f}%", 100 * number(share)); }

std::string describe_misses(const Json& frames) {
  std::string out = fmt::format(
      "Missed {} of {} frames ({} on the direct link alone); {} rescued; frozen {} of the time.\n",
      percent(frames["missed_share"]), number(frames["due"]),
      percent(frames["ceiling"]["direct_only_missed_share"]), number(frames["rescued"]),
      percent(frames["frozen_share"]));
  size_t listed = 0;
  for (const auto& [cause, count] : frames["causes"].items())
    if (listed < kCausesListed)
      out += fmt::format("{}{} {}", listed++ == 0 ? "Main causes: " : ", ", cause,
                         percent(number(count) / number(frames["due"])));
  return listed == 0 ? out : out + ".\n";
}

}  // namespace

std::string evidence(const Json& summary, const std::string& promise) {
  const Json& cellular = summary["cellular"];
  if (promise == "frames")
    return fmt::format("{} shown, the oldest at {:.1f} ms", number(summary["frames"]["shown"]),
                       number(summary["frames"]["age_ms"]["max"]));
  if (promise == "once") return percent(cellular["spurious_share"]) + " of repair bytes were spurious";
  if (promise == "late_sent") {
    const size_t batches = summary["late_sent_excused"].size();
    return percent(cellular["late_share"]) + " of repair bytes ended in no shown frame" +
           (batches == 0 ? "" : fmt::format("; {} late batches followed a freeze", batches));
  }
  if (promise == "budget")
    return fmt::format("{} of stream bytes, {:.3f}% at worst, of {:g}% allowed", percent(cellular["share"]),
                       100 * number(cellular["worst_window_share"]),
                       100 * number(summary["run"]["budget_share"]));
  if (promise == "ledger") {
    const double unanswered = number(summary["ledger"]["cars_unanswered"]);
    return fmt::format("{:.3f}% from the meter's count", 100 * number(summary["ledger"]["gap_share"])) +
           (unanswered == 0 ? "" : fmt::format("; no sure answer for {} cars", unanswered));
  }
  if (summary["failovers"]["recoveries"] == 0) return "no repair path had to be restored";
  return fmt::format("a repair path again after {:.0f} ms at worst", number(summary["failover_ms_max"]));
}

std::string write_verdict(const Json& summary) {
  const Json& run = summary["run"];
  std::string out =
      fmt::format("{}: {} ({}, seed {}, {:g} s, cars {}, relays {})\n",
                  summary["passed"] == true ? "PASS" : "FAIL", text(run["scenario"]), text(run["mode"]),
                  run["seed"].dump(), number(run["duration_s"]), number(run["cars"]), number(run["sites"]));
  for (const auto& [promise, count] : summary["violations"].items()) {
    out +=
        fmt::format("  {:<10}{:<8}{}\n", promise, count == 0 ? "held" : "BROKEN", evidence(summary, promise));
    for (const Json& detail : summary["violation_details"])
      if (detail["promise"] == promise)
        out += fmt::format("    {} x {}; first at {:.3f} s: {}\n", number(detail["count"]),
                           text(detail["clause"]), number(detail["examples"][0]["at_s"]),
                           text(detail["examples"][0]["what"]));
    for (const Json& detail : summary["set_aside"])
      if (detail["promise"] == promise)
        out += fmt::format("    set aside: {} x {}; first at {:.3f} s: {}\n", number(detail["count"]),
                           text(detail["clause"]), number(detail["examples"][0]["at_s"]),
                           text(detail["examples"][0]["what"]));
  }
  out += describe_misses(summary["frames"]);
  if (const double lag = number(summary["harness_lag_ms_p99"]); lag > kHarnessLagMsMax)
    out +=
        fmt::format("The emulator ran {:.1f} ms late (p99): this machine was too small for the run.\n", lag);
  return out;
}

}  // namespace sidelink::lab::check
