// Calls that the Python package needs, and in one case the Fortran module. They are no part of the public interface.
#pragma once

#include "ferry.h"

#pragma GCC visibility push(default)
extern "C" {

// For a rank that cannot go on, but whose process does. Its calls give FERRY_ERR_EXPELLED from now on, and so do those
// that are waiting. Once the calls that began earlier have returned, ferry_finalize waits for nobody, and the others
// find that the rank has failed. Its threads may go on making calls all the while.
void ferry_fail();

// The thread's last call was a transfer or a wait that timed out, and the program will see nothing of it until it has
// been repeated with success. So it does not spoil the run of the thread's task.
void ferry_excuse_timeout();

// The thread's next ferry_tasks_begin, ferry_tasks_next or ferry_tasks_end will be repeated if it times out, by a
// caller that says so and counts the time towards FERRY_GIVE_UP. So it does not wait that long itself.
void ferry_tasks_will_repeat();

// As ferry_access_begin, but the access is always a copy, in ordinary memory of the caller's that is aligned as by
// malloc. ferry_access_end(copy) ends it, and leaves those bytes as they are. It puts back only the elements, of
// `element` bytes each, that a store has changed. So others may work on the rest meanwhile.
ferry_status ferry_access_begin_copy(ferry_address at, size_t bytes, size_t element, ferry_access access, void* copy);

// Such a copy catches up, as by a get, in every element that it has not changed. Call it wherever ranks order their
// work, or a store of the value that the copy still has would not count. It does nothing if the segment has been freed,
// or takes only accumulates. Other threads may go on using the copy.
//
// Unless it is `thorough`, it fetches nothing from a mirrored part on this node that has not been written since the
// last time.
ferry_status ferry_access_refresh(void* copy, int thorough);

// The same, and not thorough, but it may leave out the elements that have no byte between these offsets in the copy.
ferry_status ferry_access_refresh_part(void* copy, size_t from, size_t to);

// Puts the shared pages at `from` in place of those at `to` as well. It needs no job. Gives 0, or else an errno.
int ferry_map_again(void* from, void* to, size_t bytes);
}
#pragma GCC visibility pop
