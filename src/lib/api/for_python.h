// Calls that the Python package needs. They are no part of the public interface.
#pragma once

#include "ferry.h"

#pragma GCC visibility push(default)
extern "C" {

// For a rank that cannot go on, but whose process does. Its calls give FERRY_ERR_EXPELLED from now on, and so do those
// that are waiting. Once the calls that began earlier have returned, ferry_finalize waits for nobody, and the others
// find that the rank has failed. Its threads may go on making calls all the while.
void ferry_fail();

// For a rank that is about to fail or exit. A loop gives its task back also when an exception leaves it, and if that
// ends the rank, the task was at a death after all.
ferry_status ferry_tasks_revoke_give_backs(ferry_tasks pool);

// The calling thread's waits for requests and values end with a timeout once Ctrl-C has come, if that would raise.
// `take` says whether it has come, and makes Python forget it. `give_back` undoes that.
void ferry_hear_ctrl_c(int (*would_raise)(), int (*take)(), void (*give_back)());

// As ferry_set_progress, with the functions of an MPI (lib/node/mpi_of_python.h).
void ferry_keep_mpi_moving(void* iprobe, void* finalized, void* is_main, uintptr_t world, int rank);

// As ferry_allreduce, for a caller that could not show the program what was passed over. That stays due.
ferry_status ferry_allreduce_in_passing(void* values, size_t count, ferry_type type, ferry_reduction reduction);

// Frees segments of the whole job in one round, which also adds up a few `sums`. An earlier collective must have shown
// that no rank will use them again: even if this call is refused, their bytes may be gone. Those that have been freed
// are passed over. A rank that fails during the call may have added its terms.
ferry_status ferry_free_unused(const ferry_segment* segments, size_t count, int64_t* sums, size_t terms);

// As ferry_rank, but no sign that the program tells its ranks apart.
int ferry_own_rank();

// 1 if the whole job has passed over a death that it has not been told of, plus 2 if ferry_rank has been called.
int ferry_signs_and_news();

// If there is such a death, the job's next collective reports it, whichever that is.
ferry_status ferry_report_again();

// This rank's rounds with the whole job carry the `wish` from now on: 1 for, 0 for either way, or -1 against, as at
// first. Gives whether a rank was for and none against, in the last such round since this was called before.
int ferry_swap_wish(int wish);

// 1 if the job's last collective was an entry point, 2 for a newcomer that has yet to reach the others, and otherwise 0.
int ferry_place_at_entry();

// The collectives since that entry point have changed nothing, so newcomers may still join a pool that comes next.
ferry_status ferry_stay_at_entry();

// The job's size if its last collective has counted every rank, and otherwise 0.
int ferry_size_if_whole();

// The caller tells the program of the failed ranks that the whole job has passed over.
ferry_status ferry_tell_of_failures();

// A save or an entry point calls this if the package's state differs from that of `rank`, which counts, or from the
// job's record, for which that is -1. It gives 1 if the program goes on with that state, and says in `item` where they
// differed.
void ferry_offer_states(int (*take)(const void* state, size_t bytes, int rank, char* item, size_t room));

// 0 for one of the job's first processes. It is higher the later a newcomer was let in.
int ferry_arrival();

// An heir calls this before it exits, which flushes only C's files.
void ferry_before_exit(void (*flush)());

// As ferry_access_begin, but the access is a block (lib/rma/block.h): always a copy, in ordinary memory of the
// caller's. ferry_access_end(copy) ends it, and leaves those bytes as they are. *conflict, which starts as 0 and must
// last as long as the block, becomes 1 when it is found that somebody else has changed the range. The end then has put
// any of the pieces that nobody else has changed, and none of the others.
//
// FERRY_ERR_STATE refuses a block that overlaps another access of this rank, unless both only read.
ferry_status ferry_block_begin(ferry_address at, size_t bytes, ferry_access access, void* copy, int* conflict);

// Looks for a conflict now, as the end would.
ferry_status ferry_block_check(void* copy);

// Of a group's segment: whether the rank is no member, or had failed when that was made.
int ferry_lacks_part(ferry_segment handle, int rank);

// The program has not got what is in this open save. So no later save replaces it, until it is opened again.
void ferry_saved_missed(const ferry_saved* saved);

// Puts the shared pages at `from` in place of those at `to` as well. It needs no job. Gives 0, or else an errno.
int ferry_map_again(void* from, void* to, size_t bytes);
}
#pragma GCC visibility pop
