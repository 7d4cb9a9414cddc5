/* Starts ferry inside an MPI program. libferry does not link MPI: this header compiles against yours. */
#ifndef FERRY_MPI_H
#define FERRY_MPI_H

#include <mpi.h>

#include "ferry.h"

static inline int ferry_mpi_allgather_(void* comm, const void* mine, void* all, size_t bytes) {
  return MPI_Allgather(mine, (int)bytes, MPI_BYTE, all, (int)bytes, MPI_BYTE, *(MPI_Comm*)comm) != MPI_SUCCESS;
}

static inline int ferry_mpi_broadcast_(void* comm, void* data, size_t bytes, int root) {
  return MPI_Bcast(data, (int)bytes, MPI_BYTE, root, *(MPI_Comm*)comm) != MPI_SUCCESS;
}

/* Collective over comm, in place of ferry_init. Ranks keep the numbers that they have in comm. The first rank of each
 * machine starts that node's agent; FERRY_RANKS_PER_NODE splits a machine into several nodes. MPI is not used again
 * after this call, and so makes no progress while a rank waits in ferry. */
static inline ferry_status ferry_init_mpi(MPI_Comm comm) {
  ferry_bootstrap bootstrap = {sizeof(ferry_bootstrap), 0, 0, &comm, ferry_mpi_allgather_, ferry_mpi_broadcast_};
  MPI_Comm_rank(comm, &bootstrap.rank);
  MPI_Comm_size(comm, &bootstrap.ranks);
  return ferry_init_with(&bootstrap);
}

#endif
