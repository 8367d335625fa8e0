// The log of a car or a relay goes to standard output from a thread of its own. So a reader that stalls or
// leaves costs only lines, and the log says how many.
#pragma once

namespace sidelink::node {

// Only the first call acts. A program that has given spdlog a default logger of its own keeps that.
void log_in_background();

// Gives the log a moment to be written, and exits with 0. A thread that is left behind may wake, so the
// static objects are not destroyed.
[[noreturn]] void exit_past_hung_threads();

}  // namespace sidelink::node
