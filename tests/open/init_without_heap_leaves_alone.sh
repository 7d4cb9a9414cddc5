#!/bin/bash
# One allocation fails on one rank in ferry_init_mpi. That rank returns alone, and the other waits in MPI for ever.
# Breaks ferry.h: if "an agent cannot start on any rank, every rank gets that error".
# Cause: start_agents and Peers::allgather (lib/startup/bootstrap.cpp) allocate outside Peers::together.
# Fix: take that memory first, and agree on the result. The script fails each allocation in turn; with the argument
# `control`, none.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.cpp <<'END'
#include <ferry_mpi.h>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <new>
static thread_local long countdown = 0;
void* operator new(size_t bytes) {
  if (countdown > 0 && --countdown == 0) throw std::bad_alloc();
  return malloc(bytes + 1);
}
int main(int argc, char** argv) {
  int me;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &me);
  countdown = me == 1 ? atoi(argv[1]) : 0;
  const ferry_status status = ferry_init_mpi(MPI_COMM_WORLD);
  countdown = 0, dprintf(1, "rank %d: %s\n", me, ferry_status_name(status));
  alarm(5), ferry_finalize(), MPI_Finalize();
}
END
mpicxx.mpich test.cpp $(pkg-config --cflags --libs ferry) -o test || exit 2
for nth in $([ $# = 0 ] && seq 12 || echo 0); do
  timeout -s KILL 20 mpirun.mpich -n 2 ./test $nth >log 2>&1
  grep -q 'rank 1: ' log || { cat log; exit 2; }
  grep -q 'rank 0: ' log || { echo "DEFECT: rank 0 never returned, after $(grep 'rank 1: ' log)"; exit 1; }
done
echo "RIGHT: both ranks returned"
