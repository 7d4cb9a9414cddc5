#!/bin/bash
# Under libarmci the agent of node 1 crashes after a fence. Its memory has one copy, so the next get must end the job and say
# why, and never return.
[ -n "$IN_NAMESPACE" ] || { unshare -n true || exit 77; IN_NAMESPACE=1 exec unshare -n "$0"; }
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
    if (system("kill -KILL $(ss -Htlnp sport = :7001 | grep -o 'pid=[0-9]*' | cut -c5- | uniq)")) return 2;
    dprintf(1, "began\n"), sleep(1);
    ARMCI_Get(bases[1], &value, 8, 1);
    dprintf(1, "the get gave %ld\n", value);
  }
  MPI_Barrier(MPI_COMM_WORLD), ARMCI_Finalize(), MPI_Finalize();
}
END
# shellcheck disable=SC2046  # Each flag is a word.
mpicc.mpich test.c $(pkg-config --cflags --libs ferry-armci-mpich) -o test || exit 2
FERRY_PORT=7000 FERRY_RANKS_PER_NODE=1 FERRY_EXPEL=2s timeout -k 5 25 mpirun.mpich -n 2 ./test >log 2>&1
status=$?
cat log
# The last two are those of timeout: the job has not ended by itself.
((status != 0 && status != 124 && status != 137)) && grep -q 'rank 0 ends the job.*FERRY_ERR_LOST' log && ! grep -q 'the get gave' log
