#!/bin/bash
# Under libarmci, rank 1 keeps adding 1 to a misaligned double. Rank 0 puts ever larger values there, fences, and gets one that is smaller
# than what it has just put: the accumulate has undone the put. Breaks "a fenced put is visible to any later get".
# Cause: armci/misaligned.cpp gets, adds and puts back, under a mutex that only other misaligned accumulates take.
# Fix: have the target add misaligned elements under its own locks, which takes a change to the protocol.
# With the argument `control`, the double is aligned.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <armci.h>
#include <stdio.h>
int main(int argc, char** argv) {
  char* bases[2];
  int me, lost = 0, puts = 0;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &me), ARMCI_Init(), ARMCI_Malloc((void**)bases, 16);
  char* element = bases[0] + (argc > 1 ? 0 : 4);
  ARMCI_Barrier();
  for (double end = MPI_Wtime() + 2, one = 1, value, found; MPI_Wtime() < end;) {
    if (me == 1) {
      ARMCI_Acc(ARMCI_ACC_DBL, &one, &one, element, 8, 0);
      continue;
    }
    value = 1e8 * ++puts;
    ARMCI_Put(&value, element, 8, 0), ARMCI_AllFence(), ARMCI_Get(element, &found, 8, 0);
    lost += found < value;
  }
  if (me == 0) printf("%s: %d of %d fenced puts were undone\n", lost ? "DEFECT" : "RIGHT", lost, puts);
  ARMCI_Barrier(), ARMCI_Finalize(), MPI_Finalize();
}
END
mpicc.mpich test.c $(pkg-config --cflags --libs ferry-armci-mpich) -o test || exit 2
out=$(FERRY_RANKS_PER_NODE=1 timeout -s KILL 40 mpirun.mpich -n 2 ./test "$@" 2>&1); echo "$out"
case $out in *DEFECT*) exit 1 ;; *RIGHT*) exit 0 ;; *) exit 2 ;; esac
