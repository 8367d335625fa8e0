// What the subcommands share. Each lives in a file of its own, and enters itself in the list.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

#include "base/result.h"

namespace sidelink::cli {

inline constexpr int kExitOk = 0;
inline constexpr int kExitFailed = 1;  // a promise was broken, or an answer could not be sure
inline constexpr int kExitBadInput = 2;

// Runs once the command line is parsed, and gives the exit code. An error is printed, and exits as bad input.
using Action = std::function<Result<int>()>;

struct Command {
  const char* name;
  const char* summary;
  const char* example;
  Action (*define)(CLI::App& options);  // adds the subcommand's options, and returns what it does
  // In place of `define`, for a subcommand of another program: becomes that program, or says why it cannot.
  Error (*hand_over)(char** argv) = nullptr;
};

std::vector<Command>& commands();

// A subcommand's file defines one of these at namespace scope.
struct Registration {
  explicit Registration(const Command& command) { commands().push_back(command); }
};

}  // namespace sidelink::cli
