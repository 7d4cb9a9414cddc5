#!/bin/bash
# A program's own MPI operator gets a weight from ferry. MPI runs it while the rank waits in ferry_barrier, and the sum is right.
# With CONTROL=1 the reduction is over before the barrier.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
command -v mpirun.openmpi >/dev/null || exit 77
cat >test.c <<'END'
#include <ferry_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static ferry_segment weights;
static void add_with_weight(void* in, void* sum, int* count, MPI_Datatype* type) {
  long weight = 0;
  dprintf(1, "in the operator\n");
  ferry_get(&weight, (ferry_address){weights, 1 - ferry_rank(), 0}, sizeof weight, NULL);
  *(long*)sum += *(long*)in + weight;
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (ferry_init_mpi(MPI_COMM_WORLD) || ferry_alloc(8, NULL, &weights)) return 2;
  if (ferry_put((ferry_address){weights, ferry_rank(), 0}, &(long){40}, 8, NULL) || ferry_barrier()) return 2;
  MPI_Op op;
  MPI_Op_create(add_with_weight, 1, &op);
  long term = 1, sum = 0;
  MPI_Request request;
  if (ferry_rank() == 1) usleep(200000);
  MPI_Iallreduce(&term, &sum, 1, MPI_LONG, op, MPI_COMM_WORLD, &request);
  if (atoi(argv[1])) MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (ferry_rank() == 1) usleep(200000);
  if (ferry_barrier()) return 2;
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  return ferry_finalize() || MPI_Finalize() || sum != 42;
}
END
read -ra flags < <(pkg-config --cflags --libs ferry)
mpicc.openmpi test.c "${flags[@]}" -o test || broken "test.c does not compile"
FERRY_RANKS_PER_NODE=1 timeout -k 5 100 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 2 \
  ./test "${CONTROL:-0}" &>log </dev/null
status=$?
grep -q 'in the operator' log || broken "MPI never ran the operator"
((status == 0)) || fail "the job hung, or its sum is wrong"
