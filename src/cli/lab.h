// What the lab's subcommands do, in the words that both programs' help uses.
#pragma once

namespace sidelink::cli {

inline constexpr const char* kCheckSummary =
    "Judge a run's records again, and rewrite summary.json and report.html";
inline constexpr const char* kDemoSummary =
    "Run three relays, two convoys and a blind corner, with a live page and a side-by-side video";
inline constexpr const char* kPlanSummary =
    "Simulate what each way of repairing would cost a fleet, and gain";
inline constexpr const char* kRoleSummary =
    "Run one part of a scenario, for a run on several machines (docs/development/lab.md)";
inline constexpr const char* kRunSummary =
    "Run a scenario on real processes in real time, and check every promise";
inline constexpr const char* kSimSummary = "Run a scenario in virtual time, and check every promise";

}  // namespace sidelink::cli
