#!/bin/bash
# K52. libarmci ends the job at a strided get with a negative stride. Breaks global-arrays.md: a program of ARMCI-MPI's
# runs "after a relink".
# Cause: with_levels (armci/transfers.cpp) turns the stride into a size_t.
# Fix: go row by row. With the argument `control`, the stride is positive.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <armci.h>
#include <stdio.h>
int main(int argc, char** argv) {
  long *base, got[2] = {0};
  int local = 8, remote = argc > 1 ? 8 : -8, count[2] = {8, 2};
  MPI_Init(&argc, &argv), ARMCI_Init(), ARMCI_Malloc((void**)&base, 24);
  base[0] = base[2] = 7, base[1] = 5;
  dprintf(1, "began\n");
  ARMCI_GetS(base + 1, &remote, got, &local, count, 1, 0);
  if (got[0] == 5 && got[1] == 7) dprintf(1, "RIGHT: the get gave both rows\n");
  ARMCI_Finalize(), MPI_Finalize();
}
END
mpicc.mpich test.c $(pkg-config --cflags --libs ferry-armci-mpich) -o test || exit 2
timeout -s KILL 20 mpirun.mpich -n 1 ./test "$@" >log 2>&1
grep RIGHT log && exit 0
grep -q began log || { cat log; exit 2; }
echo "DEFECT: $(grep -v -m1 began log)"; exit 1
