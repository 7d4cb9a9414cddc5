// How the bindings tell the library who sees a call's status. These are no part of the public interface.
#pragma once

#include "ferry.h"

#pragma GCC visibility push(default)
extern "C" {

// The twin of the call "ferry_" + `name`, for a caller that raises its every error: it neither repeats itself nor marks
// the rank, as after ferry_tasks_unwatch. Null if the call does neither anyway.
void* ferry_unwatched(const char* name);

// While this is on, the thread is a caller that stops at any error. So its calls repeat themselves as in a task
// whenever a pool is open, even after ferry_tasks_unwatch, and its locks do at any time. So does a call that was only
// queued.
void ferry_insist(int on);

// As in ferry_mpi.h, which needs an MPI.
void ferry_set_progress(void (*progress)());

// Why the thread's last call timed out: it was behind a repair that advances, or requests that are being answered; or
// it has already waited for FERRY_GIVE_UP.
int ferry_was_only_queued();
int ferry_has_given_up();

// Off is for a caller that has put FERRY_EXPEL beyond FERRY_GIVE_UP, since any loss ends its job. Its collectives then
// give up without leaving time for an expulsion.
void ferry_await_expulsions(int on);

// Waits until the rank's writes that have timed out are as far as FERRY_OK would have said. Unlike a flush, this takes
// no warning from the next fence.
ferry_status ferry_settle();

// The caller keeps the last collective's report of failed ranks from the program. So the next save is refused, the next
// barrier, reduction, broadcast, allgather or ferry_admit reports them, and they still end a wait for any sender. The
// ranks need not agree on this. With `while_away`, those say nothing of ranks that a pool has let in again.
ferry_status ferry_pass_over(int while_away);

// As ferry_admit, for a caller that could not show the program what was passed over. That stays due.
ferry_status ferry_admit_in_passing(const ferry_segment* segments, int count, const void* state, size_t state_bytes);

// As ferry_rank_failed, but it shows the program nothing. With `whole_job` no group's collective counts, so all agree.
int ferry_went_without(int rank, int whole_job);
}
#pragma GCC visibility pop
