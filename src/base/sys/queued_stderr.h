// Standard error for a process that others depend on. Its reader may stall for any time, as a pager, a terminal after
// Ctrl-S or a hung file server does. So only a thread that has no other work writes to it.
#pragma once

#include "base/time/clock.h"

namespace ferry {

// From here on, whatever is printed to C's `stderr` goes into a queue, and never waits. A full queue drops its oldest
// lines, and says how many in their place. Call this once, before there are other threads, and before anything has
// taken a copy of the pointer `stderr`. Throws if no thread can be had.
//
// exit, quick_exit and abort wait for the last lines, but only for a second: others may be waiting for this process's
// end. std::_Exit loses them.
void queue_stderr();

// Returns whether all that has been queued is written, after waiting for at most `limit`. Safe in a signal handler.
bool await_queued_stderr(Duration limit);

}  // namespace ferry
