// For the thread that serves datagrams and those that work beside it, perhaps on the same core.
#pragma once

namespace sidelink {

// Lets other threads take the core from this one, and from those that it starts, the moment that they wake.
// It still gets its share by that niceness, and gives up any raised priority. The kernel may refuse, which
// only costs latency.
void run_in_background(const char* name, int niceness);

// The opposite, for a thread that works in short bursts: from Linux 6.12 it takes the core from others as it
// wakes. That needs no privilege, and gives it no larger share. Threads that it starts are as usual,
// unless the process has a raised priority.
void run_promptly();

// Between the two, for a thread that works on a frame for a few milliseconds. It takes the core from ordinary
// threads as it wakes, and gives way to a prompt one.
void run_for_frames();

}  // namespace sidelink
