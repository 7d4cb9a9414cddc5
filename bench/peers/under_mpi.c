/* Preloaded, this makes a program that calls ferry_init join a job under mpirun, and so run on emulated nodes. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>

#include "ferry_mpi.h"

ferry_status ferry_init(void) {
  unsetenv("LD_PRELOAD"); /* not for the agents */
  MPI_Init(NULL, NULL);
  return ferry_init_mpi(MPI_COMM_WORLD);
}

ferry_status ferry_finalize(void) {
  ferry_status (*finalize)(void) = dlsym(RTLD_NEXT, "ferry_finalize");
  const ferry_status status = finalize();
  MPI_Finalize();
  return status;
}
