#!/bin/bash
# K44. Under libarmci the agent of node 1 crashes after a fence, and its data is lost with the job. Breaks "a single
# node crash loses nothing that was fenced".
# Cause: armci/memory.cpp allocates unmirrored memory, because Global Arrays stores through plain pointers.
# Fix: none is known, since no mirror would hear of those stores. With the argument `control`, nothing crashes.
[ -n "$IN_NAMESPACE" ] || { unshare -n true || exit 2; IN_NAMESPACE=1 exec unshare -n "$0" "$@"; }
ip link set lo up || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <armci.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  long *bases[2], value = 42;
  int me;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &me), ARMCI_Init(), ARMCI_Malloc((void**)bases, 8);
  if (me == 0) {
    ARMCI_Put(&value, bases[1], 8, 1), ARMCI_AllFence(), value = 0;
    if (argc == 1 && system("kill -KILL $(ss -Htlnp sport = :7001 | grep -o 'pid=[0-9]*' | cut -c5- | uniq)")) return 2;
    dprintf(1, "began\n"), sleep(1);
    ARMCI_Get(bases[1], &value, 8, 1);
    if (value == 42) dprintf(1, "RIGHT: the fenced word is there\n");
  }
  MPI_Barrier(MPI_COMM_WORLD), ARMCI_Finalize(), MPI_Finalize();
}
END
mpicc.mpich test.c $(pkg-config --cflags --libs ferry-armci-mpich) -o test || exit 2
FERRY_PORT=7000 FERRY_RANKS_PER_NODE=1 FERRY_EXPEL=2s timeout -s KILL 25 mpirun.mpich -n 2 ./test "$@" >log 2>&1
grep RIGHT log && exit 0
grep -q began log || { cat log; exit 2; }
echo "DEFECT: the fenced word could not be read: $(grep -v -m1 '^began\|^$' log)"; exit 1
