// The lab is a program of its own, which cars and relays do not need. Its subcommands are handed over to it.
#include "cli/lab.h"

#include <unistd.h>

#include <filesystem>

#include "base/descriptor.h"
#include "cli/command.h"

namespace sidelink::cli {
namespace {

// Only the lab beside this program is sure to hold the same protocol code, so PATH is not searched.
Error become_lab(char** argv) {
  const auto lab = std::filesystem::read_symlink("/proc/self/exe").replace_filename("sidelink-lab");
  execv(lab.c_str(), argv);
  if (errno != ENOENT) return {fmt::format("cannot run {}: {}", lab.string(), last_error())};
  return {fmt::format("`{}` is part of the lab, and there is no {}. Install the package sidelink-lab.",
                      argv[1], lab.string())};
}

const Registration kCheck({.name = "check", .summary = kCheckSummary, .hand_over = become_lab});
const Registration kDemo({.name = "demo", .summary = kDemoSummary, .hand_over = become_lab});
const Registration kPlan({.name = "plan", .summary = kPlanSummary, .hand_over = become_lab});
const Registration kRole({.name = "role", .summary = kRoleSummary, .hand_over = become_lab});
const Registration kRun({.name = "run", .summary = kRunSummary, .hand_over = become_lab});
const Registration kSim({.name = "sim", .summary = kSimSummary, .hand_over = become_lab});

}  // namespace
}  // namespace sidelink::cli
