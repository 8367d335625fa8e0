// One rule for the values of all options, so that a command means what was typed or refuses. By itself,
// CLI11 reads 017 as octal, and takes an empty value, such as a script's unset variable, for none or for 0.
#pragma once

#include <CLI/CLI.hpp>

namespace sidelink::cli {

// Call it once every subcommand and option has been added. `words` is the command line.
void read_values_as_typed(CLI::App& app, const std::vector<std::string>& words);

}  // namespace sidelink::cli
