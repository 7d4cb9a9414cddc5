#!/bin/bash
# The agent of node 2 is paused, and one thread of rank 0 is in ARMCI_Wait for a get from there. Another thread must be
# able to start many gets from healthy rank 1, put to it and fence it.
# With CONTROL=1 the first thread makes a blocking get.
source "$(dirname "$0")/../support/scene.sh"
pkg-config --exists ferry-armci-openmpi || exit 77
in_own_namespaces "$@"
cat >program.c <<'END'
#include <armci.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void* bases[3];
static void* get_from_paused(void* control) {
  long word;
  armci_hdl_t handle;
  ARMCI_INIT_HANDLE(&handle);
  atoi(control) ? ARMCI_Get(bases[2], &word, 8, 2) : ARMCI_NbGet(bases[2], &word, 8, 2, &handle);
  ARMCI_Wait(&handle);
  return NULL;
}
int main(int argc, char** argv) {
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  ARMCI_Init(), ARMCI_Malloc(bases, 8), ARMCI_Barrier();
  if (armci_msg_me() == 0) {
    fputs("ready\n", stderr);
    while (access("paused", F_OK) != 0) usleep(1000);
    pthread_t thread;
    pthread_create(&thread, NULL, get_from_paused, argv[1]);
    usleep(300000);
    static long words[10000];
    for (int i = 0; i < 10000; ++i) ARMCI_NbGet(bases[1], &words[i], 8, 1, NULL);
    ARMCI_PutValueLong(1, bases[1], 1), ARMCI_Fence(1);
    fputs("fenced\n", stderr);
    pthread_join(thread, NULL);
  }
  ARMCI_Finalize();
  return MPI_Finalize();
}
END
read -ra flags < <(pkg-config --cflags --libs ferry-armci-openmpi)
mpicc.openmpi -pthread program.c "${flags[@]}" -o program || broken "the program does not compile"
FERRY_RANKS_PER_NODE=1 TMPDIR=$PWD timeout -k 5 120 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none \
  --mca btl self,vader -n 3 ./program "$CONTROL" >log 2>&1 </dev/null &
job=$!
await 30 'grep -q ready log' || broken "the job did not start"
for process in /proc/[0-9]*; do # These are the scene's own.
  ! grep -qs ferry-agent "$process/comm" || ! grep -qzx OMPI_COMM_WORLD_RANK=2 "$process/environ" || agent=${process##*/}
done
kill -STOP "$agent" || broken "there is no agent"
sleep 0.2 && touch paused
await 30 'grep -q fenced log' || fail "calls to a healthy node wait for the paused one"
kill -CONT "$agent"
wait "$job" || broken "the job failed"
