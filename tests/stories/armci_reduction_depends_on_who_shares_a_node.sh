#!/bin/bash
# Under libarmci four ranks reduce doubles, among them zeros of both signs and NaNs. Each kind of reduction gives the same bits
# however the ranks are spread over nodes. A sum keeps a small term beside large ones that cancel.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >program.c <<'END'
#include <armci.h>
#include <math.h>
#include <message.h>
#include <stdio.h>
#include <stdlib.h>
enum { kCount = 300000 };
static union { double value; unsigned long bits; } all[kCount];
int main(int argc, char** argv) {
  char* names[] = {"+", "*", "min", "max", "absmax"};
  const double special[] = {0.0, -0.0, NAN, 1};
  int me;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &me), ARMCI_Init();
  srand48(me);
  for (int round = 0; round < 10; ++round) {
    const int kind = round % 5, count = round < 5 ? 2000 : kCount;
    for (int i = 0; i < count; ++i)
      all[i].value = i % 2 ? special[lrand48() % 4] : (drand48() - 0.5) * (1L << lrand48() % 40);
    armci_msg_dgop(&all[0].value, count, names[kind]);
    unsigned long hash = 0;
    for (int i = 0; i < count; ++i) hash = hash * 1000003 + all[i].bits + (all[i].bits >> 32);
    if (me == 0) printf("%s: %lx\n", names[kind], hash);
  }
  double sum = (double[]){1e300, -1e300, 1, 0}[me];
  armci_msg_dgop(&sum, 1, "+");
  if (me == 0) printf("what is left: %g\n", sum);
  ARMCI_Finalize(), MPI_Finalize();
}
END
read -ra flags < <(pkg-config --cflags --libs ferry-armci-mpich)
mpicc.mpich program.c "${flags[@]}" -o program || broken "the program does not compile"
for each in 4 2 1; do
  FERRY_RANKS_PER_NODE=$each timeout -s KILL 120 mpirun.mpich -n 4 ./program >"results$each" 2>log </dev/null ||
    broken "the job failed"
  grep -qx 'what is left: 1' "results$each" || fail "1e300 - 1e300 + 1 is not 1"
  diff results4 "results$each" || fail "the results with $each ranks on a node are not those with 4"
done
