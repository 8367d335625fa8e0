// The options that `run` and `sim` share.
#pragma once

#include "cli/command.h"
#include "lab/scenario/file.h"

namespace sidelink::cli {

inline void add_scenario_options(CLI::App& options, lab::Overrides& overrides) {
  const auto on_or_off = [&](const char* name, auto& value, const char* help) {
    options
        .add_option_function<std::string>(
            name, [&value](const std::string& text) { value = text == "on"; }, help)
        ->check(CLI::IsMember({"on", "off"}))
        ->default_str(std::optional<bool>(value).value_or(false) ? "on" : "off");
  };
  lab::PolicyOptions& policy = overrides.policy;
  options.add_option("--seed", overrides.seed, "In place of the scenario's seed");
  options.add_option("--duration", overrides.duration_s, "In place of the scenario's duration, in seconds");
  on_or_off("--repair", policy.repair, "Repair losses over cellular");
  on_or_off("--direct-resend", overrides.direct_resend, "Resend requested packets on the direct link too");
  options
      .add_option_function<std::string>(
          "--adaptive", [&overrides](const std::string& text) { overrides.adaptive = text == "on"; },
          "Whether frames may shrink in trouble; by default on for our encoder, off for generated frames")
      ->check(CLI::IsMember({"on", "off"}));
  options.add_option("--budget-percent", policy.budget_percent, "The cap on cellular bytes, of stream bytes")
      ->capture_default_str();
  options.add_option("--set", policy.settings, "NAME=VALUE: changes one setting of the cars, for a study")
      ->allow_extra_args(false);
}

}  // namespace sidelink::cli
