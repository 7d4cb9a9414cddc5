#!/bin/bash
# The first node's agent hangs just before a program calls ARMCI_Finalize. The job must end soon after FERRY_GIVE_UP.
# With PER_NODE=2 the job has one node, and waits in a large ARMCI_Malloc. With CONTROL=1 the agent is continued at once.
source "$(dirname "$0")/../support/scene.sh"
pkg-config --exists ferry-armci-openmpi || exit 77
in_own_namespaces "$@"
cat >program.c <<'END'
#include <armci.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  void* bases[2];
  MPI_Init(&argc, &argv), ARMCI_Init(), ARMCI_Barrier();
  fputs("ready\n", stderr);
  while (access("paused", F_OK) != 0) usleep(1000);
  if (armci_domain_count(0) == 1) ARMCI_Malloc(bases, 40 << 20);
  ARMCI_Finalize();
  return MPI_Finalize();
}
END
read -ra flags < <(pkg-config --cflags --libs ferry-armci-openmpi)
mpicc.openmpi program.c "${flags[@]}" -o program || broken "the program does not compile"
{
  FERRY_GIVE_UP=10s FERRY_RANKS_PER_NODE=${PER_NODE:-1} TMPDIR=$PWD mpirun.openmpi --allow-run-as-root --oversubscribe \
    --bind-to none --mca btl self,vader -n 2 ./program >log 2>&1 </dev/null
  touch ended
} &
await 15 'grep -qs ready log' || broken "the job did not start"
for process in /proc/[0-9]*; do # These are the scene's own.
  ! grep -qs ferry-agent "$process/comm" || ! grep -qzx OMPI_COMM_WORLD_RANK=0 "$process/environ" || agent=${process##*/}
done
kill -STOP "$agent" || broken "there is no agent"
[[ $CONTROL == 0 ]] || kill -CONT "$agent"
touch paused
await 40 '[ -e ended ]' || fail "the job still waits after four times FERRY_GIVE_UP"
