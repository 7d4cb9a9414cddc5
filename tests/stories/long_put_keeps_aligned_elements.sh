#!/bin/bash
# Under libarmci, rank 0 puts a row of over 256 KiB that begins at an odd offset, fences, and gets one double back, to which rank 1
# keeps adding 1. That double is aligned, and lies where even steps from the row's start would cut it. It must stay whole.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <armci.h>
#include <stdio.h>
#include <string.h>
enum { kAtCut = 256 << 10 };
char row[320000];
int main(int argc, char** argv) {
  char* bases[2];
  int me, wrong = 0, puts = 0;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &me), ARMCI_Init(), ARMCI_Malloc((void**)bases, 4 + sizeof row);
  char *start = bases[0] + 4, *element = bases[0] + kAtCut;
  ARMCI_Barrier();
  for (double end = MPI_Wtime() + 3, one = 1, found; MPI_Wtime() < end;) {
    if (me == 1) {
      ARMCI_Acc(ARMCI_ACC_DBL, &one, &one, element, 8, 0);
      continue;
    }
    const double put = ++puts % 2 ? 1 : 1e15;
    memcpy(row + (element - start), &put, sizeof put);
    ARMCI_Put(row, start, sizeof row, 0), ARMCI_AllFence(), ARMCI_Get(element, &found, 8, 0);
    if ((found < put || found != (long)found) && !wrong++) printf("put %.17g, got %.17g\n", put, found);
  }
  if (me == 0) printf("%s: %d of %d fenced puts left a value that nobody wrote\n", wrong ? "DEFECT" : "RIGHT", wrong, puts);
  ARMCI_Barrier(), ARMCI_Finalize(), MPI_Finalize();
}
END
# shellcheck disable=SC2046  # Each flag is a word.
mpicc.mpich test.c $(pkg-config --cflags --libs ferry-armci-mpich) -o test || exit 2
out=$(FERRY_RANKS_PER_NODE=2 timeout -s KILL 40 mpirun.mpich -n 2 ./test 2>&1); echo "$out"
case $out in *DEFECT*) exit 1 ;; *RIGHT*) exit 0 ;; *) exit 2 ;; esac
