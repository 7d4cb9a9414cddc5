#!/bin/bash
# An MPI job starts on two machines, and each rank records all that ferry has MPI carry. The job's secret, which a
# wrapper of node 0's agent reads from its lifeline, must be nowhere in that. If the box that holds it is changed on
# its way, every rank must get an error.
source "$(dirname "$0")/../support/scene.sh"
command -v mpirun.mpich >/dev/null || exit 77
in_own_namespaces "$@"
cat >program.c <<'END'
#include <ferry.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
static int allgather(void* record, const void* mine, void* all, size_t bytes) {
  fwrite(mine, 1, bytes, record);
  return MPI_Allgather(mine, bytes, MPI_BYTE, all, bytes, MPI_BYTE, MPI_COMM_WORLD);
}
static int broadcast(void* record, void* data, size_t bytes, int root) {
  char* last = (char*)data + bytes - 1;
  if (getenv("MEDDLE") && bytes == 2 * 224) *last = *last == '0' ? '1' : '0';
  fwrite(data, 1, bytes, record);
  return MPI_Bcast(data, bytes, MPI_BYTE, root, MPI_COMM_WORLD);
}
int main(int argc, char** argv) {
  ferry_bootstrap bootstrap = {.size = sizeof bootstrap, .ranks = 2, .allgather = allgather, .broadcast = broadcast};
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &bootstrap.rank);
  bootstrap.context = fopen(bootstrap.rank ? "carried1" : "carried0", "w");
  dprintf(1, "%s\n", ferry_init_with(&bootstrap) ? "refused" : ferry_finalize() ? "failed" : "done");
  return MPI_Finalize();
}
END
read -ra flags < <(pkg-config --cflags --libs ferry)
mpicc.mpich program.c "${flags[@]}" -o program || broken "the program does not compile"
cat >agent <<'END'
#!/usr/bin/env python3
import os, select, socket
near, far = socket.socketpair()
if os.fork():
    os.dup2(far.fileno(), 3)
    os.execvp("ferry-agent", ["ferry-agent"])
far.close()
os.close(4)
rank = socket.socket(fileno=3)
with open("lifeline", "wb", 0) as record:
    while data := (source := select.select([rank, near], [], [])[0][0]).recv(65536):
        record.write(data)
        (near if source is rank else rank).sendall(data)
END
chmod +x agent
machines 2
run() {
  HOME=$PWD FERRY_INTERFACE=eth0 timeout -s KILL 60 mpirun.mpich \
    -n 1 nsenter --net=/run/netns/m0 env FERRY_AGENT="$PWD/agent" ./program : \
    -n 1 nsenter --net=/run/netns/m1 ./program >log 2>&1 </dev/null
}
run
(($(grep -c '^done' log) == 2)) || fail "the job did not run"
secret=$(grep -oPm 1 '"(seal|secret)":"\K[0-9a-f]{64}(?=")' lifeline) || broken "the agent was given no secret"
[[ -s carried0 && -s carried1 ]] || broken "nothing was recorded"
! grep -qa "$secret" carried? || fail "MPI carried the secret in the clear"
MEDDLE=1 run
(($(grep -c '^refused' log) == 2)) || fail "a changed box was not refused by every rank"
