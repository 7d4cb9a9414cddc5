// How the bindings tell a pool who sees a call's status. These are no part of the public interface.
#pragma once

#include "ferry.h"

#pragma GCC visibility push(default)
extern "C" {

// The twin of the call "ferry_" + `name`, for a caller that raises its every error: it neither repeats itself nor marks
// the rank, as after ferry_tasks_unwatch. Null if the call does neither anyway.
void* ferry_unwatched(const char* name);

// While this is on, the thread is a caller that stops at any error. So its calls repeat themselves as in a task
// whenever a pool is open, even after ferry_tasks_unwatch, and its locks do at any time.
void ferry_insist(int on);
}
#pragma GCC visibility pop
