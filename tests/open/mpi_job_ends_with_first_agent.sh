#!/bin/bash
# Under MPI, the agent of the first of three machines is killed, and no rank. A word of the other two, whose copies are both
# whole, goes with it. With CONTROL=1 the agent of the word's own machine is killed instead, and the word is still served.
# Cause: the event log is in that agent's memory alone.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
command -v mpirun.mpich >/dev/null || exit 77
in_own_namespaces "$@"
cat >program.c <<'END'
#include <ferry.h>
#include <mpi.h>
static int allgather(void* unused, const void* mine, void* all, size_t bytes) {
  return MPI_Allgather(mine, bytes, MPI_BYTE, all, bytes, MPI_BYTE, MPI_COMM_WORLD);
}
static int broadcast(void* unused, void* data, size_t bytes, int root) {
  return MPI_Bcast(data, bytes, MPI_BYTE, root, MPI_COMM_WORLD);
}
static ferry_status init_with_mpi(void) {
  ferry_bootstrap bootstrap = {.size = sizeof bootstrap, .ranks = 3, .allgather = allgather, .broadcast = broadcast};
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &bootstrap.rank);
  return ferry_init_with(&bootstrap);
}
#define ferry_init init_with_mpi
#include "word.c"
END
read -ra flags < <(pkg-config --cflags --libs ferry)
mpicc.mpich -I "$support/../lifetimes" program.c "${flags[@]}" -o program || broken "the program does not compile"
machines 3
touch go
FERRY_INTERFACE=eth0 FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=4s HOME=$PWD mpirun.mpich -n 1 nsenter --net=/run/netns/m0 ./program 1 : \
  -n 1 nsenter --net=/run/netns/m1 ./program 1 : -n 1 nsenter --net=/run/netns/m2 ./program 1 &>log0 </dev/null &
await 120 'grep -sc ^ready log0 | grep -qx 3' || broken "the job did not start"
agent=$(pgrep -x ferry-agent | grep -Fx "$(ip netns pids "m$CONTROL")") || broken "there is no agent"
kill -KILL "$agent"
sleep 20 # Well over twice FERRY_EXPEL.
order 2 get
says 120 0 'the get gave' || broken "the get does not return"
says 1 0 'the get gave FERRY_OK and 1' || fail "the job has not outlived one agent"
