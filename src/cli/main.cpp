#include <algorithm>
#include <map>
#include <string_view>

#include "cli/command.h"
#include "cli/typed_values.h"

namespace sidelink::cli {

std::vector<Command>& commands() {
  static std::vector<Command> all;
  return all;
}

namespace {

int refuse(const Error& error) {
  fmt::print(stderr, "sidelink: {}\n", error.message);
  return kExitBadInput;
}

int run(int argc, char** argv) {
  CLI::App app("Live video between cars on the direct radio, with only its losses repaired over cellular.",
               "sidelink");
  app.set_version_flag("--version", "sidelink " SIDELINK_VERSION);
  app.require_subcommand(0, 1);  // with 1, a misspelt one would only be called missing

  std::ranges::sort(commands(), {}, [](const Command& command) { return std::string_view(command.name); });
  std::map<const CLI::App*, Action> actions;
  for (const Command& command : commands()) {
    CLI::App* options = app.add_subcommand(command.name, command.summary);
    if (command.hand_over) {
      if (argc > 1 && options->check_name(argv[1])) return refuse(command.hand_over(argv));
      continue;
    }
    options->footer(fmt::format("Example:\n  {}", command.example));
    actions[options] = command.define(*options);
  }
  read_values_as_typed(app, {argv + 1, argv + argc});

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitOk : kExitBadInput;
  }
  if (app.get_subcommands().empty() || !actions.contains(app.get_subcommands().front())) {
    fmt::print(stderr, "{}", app.help());
    return kExitBadInput;
  }
  const Result<int> outcome = actions.at(app.get_subcommands().front())();
  return outcome ? *outcome : refuse(outcome.error());
}

}  // namespace
}  // namespace sidelink::cli

int main(int argc, char** argv) {
  try {
    return sidelink::cli::run(argc, argv);
  } catch (const std::system_error& error) {  // such as a message that cannot be written
    std::fprintf(stderr, "sidelink: %s\n", error.what());
    return sidelink::cli::kExitBadInput;
  }
}
