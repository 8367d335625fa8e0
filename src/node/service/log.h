// The log of a car or a relay goes to standard output from a thread of its own. So a reader that stalls or
// leaves costs only lines, and the log says how many.
#pragma once

#include <spdlog/fwd.h>

#include <memory>

namespace sidelink::node {

std::shared_ptr<spdlog::logger> background_logger();

// Makes that spdlog's default logger. It is for our own programs, before they start a thread that logs.
void log_in_background();

// Gives the log a moment to be written, and exits with 0. A thread that is left behind may wake, so the
// static objects are not destroyed.
[[noreturn]] void exit_past_hung_threads(int code = 0);

}  // namespace sidelink::node
