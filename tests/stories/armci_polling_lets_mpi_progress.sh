#!/bin/bash
# Rank 0 posts MPI_Irecv for a large block, and polls a counter with one of libarmci's calls in each turn. Rank 1 sends
# the block with MPI_Send, and then raises the counter. The job must end.
# With CONTROL=1 the loop calls MPI_Test.
source "$(dirname "$0")/../support/scene.sh"
pkg-config --exists ferry-armci-openmpi || exit 77
in_own_namespaces "$@"
cat >program.c <<'END'
#include <armcix.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char block[1 << 23];
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  ARMCI_Init();
  void* counters[2];
  long old = 0;
  int done;
  ARMCI_Malloc(counters, sizeof old);
  ARMCI_Barrier();
  if (armci_msg_me() == 0) {
    MPI_Request request;
    MPI_Irecv(block, sizeof block, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request);
    fputs("polling\n", stderr);
    while (old == 0) {
      if (*argv[1] == 't') MPI_Test(&request, &done, MPI_STATUS_IGNORE);
      if (*argv[1] == 'p') ARMCIX_Progress();
      if (*argv[1] == 'a') ARMCI_Rmw(ARMCI_FETCH_AND_ADD_LONG, &old, counters[1], 0, 1);
      if (*argv[1] == 'g') ARMCI_Get(counters[1], &old, sizeof old, 1);
      if (*argv[1] == 'f') ARMCI_AllFence();
      old = *(volatile long*)counters[0];
    }
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  } else {
    sleep(1);
    MPI_Send(block, sizeof block, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    ARMCI_Rmw(ARMCI_FETCH_AND_ADD_LONG, &old, counters[0], 1, 0);
  }
  ARMCI_Finalize();
  return MPI_Finalize();
}
END
read -ra flags < <(pkg-config --cflags --libs ferry-armci-openmpi)
mpicc.openmpi program.c "${flags[@]}" -o program || broken "the program does not compile"
ways=(progress atomic get fence)
((CONTROL == 0)) || ways=(test)
for way in "${ways[@]}"; do
  FERRY_RANKS_PER_NODE=1 TMPDIR=$PWD timeout -k 5 60 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none \
    --mca btl self,vader -n 2 ./program "$way" >log 2>&1 </dev/null
  status=$?
  grep -q polling log || broken "the job did not start"
  ((status != 124 && status != 137)) || fail "the job hangs with $way"
  ((status == 0)) || broken "the job failed"
done
