#!/bin/bash
# A program has asked MPI for MPI_THREAD_FUNNELED. A second thread waits in ARMCI_Lock, which calls MPI from that
# thread. MPI leaves the result undefined.
# Cause: ARMCIX_Lock_hdl (armci/atomics.cpp) calls let_mpi_progress whatever the thread.
# Fix: ask MPI_Query_thread and MPI_Is_thread_main first. With the argument `control`, the mutex is free.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <armci.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static _Thread_local int is_barred;
static int barred_calls;
int MPI_Iprobe(int source, int tag, MPI_Comm comm, int* found, MPI_Status* status) {
  return is_barred ? ++barred_calls, *found = 0 : PMPI_Iprobe(source, tag, comm, found, status);
}
static void* lock(void* unused) { return is_barred = 1, ARMCI_Lock(0, 0), ARMCI_Unlock(0, 0), NULL; }
int main(int argc, char** argv) {
  int level;
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level), ARMCI_Init(), ARMCI_Create_mutexes(1);
  if (argc == 1) ARMCI_Lock(0, 0);
  pthread_create(&thread, NULL, lock, NULL), sleep(1);
  if (argc == 1) ARMCI_Unlock(0, 0);
  pthread_join(thread, NULL);
  dprintf(1, "%s: the second thread called MPI %d times\n", barred_calls ? "DEFECT" : "RIGHT", barred_calls);
  ARMCI_Finalize(), MPI_Finalize();
}
END
mpicc.mpich -pthread test.c $(pkg-config --cflags --libs ferry-armci-mpich) -o test || exit 2
timeout -s KILL 20 mpirun.mpich -n 1 ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
