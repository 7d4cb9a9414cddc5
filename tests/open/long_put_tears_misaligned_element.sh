#!/bin/bash
# Under libarmci, rank 1 keeps adding 1 to a double of a misaligned row. Rank 0 puts the whole row, fences, and gets that double back. It
# is neither what was put nor that plus a whole number. Breaks "a fenced put is visible to any later get", and "misaligned accumulates
# are atomic".
# Cause: a row of more than 256 KiB is cut at aligned offsets (Patch::cut), so the accumulate can come between the halves of the double.
# Fix: the target would have to keep the stripes at a cut from one piece to the next. Other cuts only move the tear.
# With the argument `control`, the double is the one after the cut.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <armci.h>
#include <stdio.h>
enum { kCount = 40000, kAtCut = 32767 };
double row[kCount];
int main(int argc, char** argv) {
  char* bases[2];
  int me, wrong = 0, puts = 0, index = kAtCut + (argc > 1);
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &me), ARMCI_Init(), ARMCI_Malloc((void**)bases, 4 + sizeof row);
  char *start = bases[0] + 4, *element = start + 8 * index;
  ARMCI_Barrier();
  for (double end = MPI_Wtime() + 3, one = 1, found; MPI_Wtime() < end;) {
    if (me == 1) {
      ARMCI_Acc(ARMCI_ACC_DBL, &one, &one, element, 8, 0);
      continue;
    }
    row[index] = ++puts % 2 ? 1 : 1e15;
    ARMCI_Put(row, start, sizeof row, 0), ARMCI_AllFence(), ARMCI_Get(element, &found, 8, 0);
    if ((found < row[index] || found != (long)found) && !wrong++) printf("put %.17g, got %.17g\n", row[index], found);
  }
  if (me == 0) printf("%s: %d of %d fenced puts left a value that nobody wrote\n", wrong ? "DEFECT" : "RIGHT", wrong, puts);
  ARMCI_Barrier(), ARMCI_Finalize(), MPI_Finalize();
}
END
mpicc.mpich test.c $(pkg-config --cflags --libs ferry-armci-mpich) -o test || exit 2
out=$(FERRY_RANKS_PER_NODE=2 timeout -s KILL 40 mpirun.mpich -n 2 ./test "$@" 2>&1); echo "$out"
case $out in *DEFECT*) exit 1 ;; *RIGHT*) exit 0 ;; *) exit 2 ;; esac
