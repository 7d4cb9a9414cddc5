/* Starts ferry inside an MPI program. libferry does not link MPI: this header compiles against yours. */
#ifndef FERRY_MPI_H
#define FERRY_MPI_H

#include <mpi.h>

#include "ferry.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)
/* For callers of ferry_init_with. From now on, any thread that waits for other ranks, in a collective, a pool, a lock
 * or ferry_wait_until, calls `progress` about once a millisecond, so that the program's own messages move on. It must
 * not wait for other ranks itself, but may make transfers and atomics. NULL ends that. */
void ferry_set_progress(void (*progress)(void));
#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

static inline int ferry_mpi_allgather_(void* comm, const void* mine, void* all, size_t bytes) {
  return MPI_Allgather(mine, (int)bytes, MPI_BYTE, all, (int)bytes, MPI_BYTE, *(MPI_Comm*)comm) != MPI_SUCCESS;
}

static inline int ferry_mpi_broadcast_(void* comm, void* data, size_t bytes, int root) {
  return MPI_Bcast(data, (int)bytes, MPI_BYTE, root, *(MPI_Comm*)comm) != MPI_SUCCESS;
}

/* A probe makes progress only if it finds nothing, so it asks for an unlikely message from the rank itself. With
 * MPI_THREAD_SERIALIZED, another thread may be in MPI just now. */
static inline void ferry_mpi_progress_(void) {
  int is_running = 0, has_ended = 0, level = MPI_THREAD_SINGLE, is_main = 0, rank = 0, found = 0;
  MPI_Initialized(&is_running);
  MPI_Finalized(&has_ended);
  if (!is_running || has_ended) return;
  MPI_Query_thread(&level);
  MPI_Is_thread_main(&is_main);
  if (level != MPI_THREAD_MULTIPLE && (level == MPI_THREAD_SERIALIZED || !is_main)) return;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Iprobe(rank, 32749, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
}

/* Collective over comm, in place of ferry_init. Ranks keep the numbers that they have in comm. The first rank of each
 * machine starts that node's agent; FERRY_RANKS_PER_NODE splits a machine into several nodes. Waits for other ranks
 * let MPI make progress: on every thread with MPI_THREAD_MULTIPLE, on none with MPI_THREAD_SERIALIZED, and otherwise on
 * the main one. */
static inline ferry_status ferry_init_mpi(MPI_Comm comm) {
  ferry_bootstrap bootstrap = {sizeof(ferry_bootstrap), 0, 0, &comm, ferry_mpi_allgather_, ferry_mpi_broadcast_};
  MPI_Comm_rank(comm, &bootstrap.rank);
  MPI_Comm_size(comm, &bootstrap.ranks);
  ferry_set_progress(ferry_mpi_progress_);
  return ferry_init_with(&bootstrap);
}

#endif
