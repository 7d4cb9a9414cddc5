#!/bin/bash
# Under MPI, another user of the machine sees the name of node 0's socket, and takes that of node 1 first. The job
# cannot start. The stranger gets no data.
# Cause: start_agents (lib/startup/bootstrap.cpp) makes all names from one random word and the node's number.
# Fix: a random word for each node. With the argument `control`, the stranger takes another name.
[ -n "$IN_NAMESPACE" ] || { unshare -n true || exit 2; IN_NAMESPACE=1 exec unshare -n "$0" "$@"; }
ip link set lo up || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry_mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (ferry_init_mpi(MPI_COMM_WORLD)) dprintf(1, "refused: %s\n", ferry_last_error());
  else dprintf(1, "RIGHT: the job has started\n"), ferry_finalize();
  MPI_Finalize();
}
END
mpicc.mpich test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
cat >stranger.py <<'END'
import os, re, socket, sys, time
os.setuid(65534)
while not (name := re.search(r"@(\S*ferry-\w+-)0", open("/proc/net/unix").read())): time.sleep(0.01)
taken = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
taken.bind("\0" + name[1] + ("9" if sys.argv[1:] else "1"))
time.sleep(25)
END
printf '#!/bin/sh\nsleep 1; exec ferry-agent\n' >slow-agent; chmod +x slow-agent # So that the stranger wins the race.
timeout 28 python3 stranger.py "$@" &
FERRY_AGENT=$dir/slow-agent FERRY_RANKS_PER_NODE=1 timeout -s KILL 20 mpirun.mpich -n 2 ./test >log 2>&1
kill $!; wait
grep -m1 'refused.*in use' log && { echo "DEFECT: another user has kept the job from starting"; exit 1; }
grep -m1 RIGHT log && exit 0
cat log; exit 2
