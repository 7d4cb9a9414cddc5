#!/bin/bash
# On libarmci, as on ComEx, the norm of the world's array covers only the default group's parts if that group has an array too.
# Cause: Global Arrays makes the same calls for both arrays. See journal/calls-without-a-group.md.
# With CONTROL=1 the group has no array.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >norm.c <<'END'
#include <ga.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  GA_Initialize();
  int me = GA_Nodeid(), pair[] = {me / 2 * 2, me / 2 * 2 + 1}, side = 8;
  const int of_world = NGA_Create(C_DBL, 1, &side, "world", NULL);
  double one = 1, norm;
  GA_Fill(of_world, &one);
  GA_Pgroup_set_default(GA_Pgroup_create(pair, 2));
  const int of_pair = atoi(argv[1]) ? 0 : NGA_Create(C_DBL, 1, &side, "pair", NULL);
  GA_Norm1(of_world, &norm);
  if (me == 0) printf("norm %g\n", norm);
  if (of_pair) GA_Destroy(of_pair);
  GA_Pgroup_set_default(GA_Pgroup_get_world());
  GA_Terminate();
  MPI_Finalize();
}
END
read -ra flags < <(pkg-config --libs ferry-armci-openmpi)
mpicc.openmpi norm.c -lga-openmpi "${flags[@]}" -lscalapack-openmpi -llapack -lblas -lgfortran -lm -o norm ||
  broken "it does not link"
FERRY_RANKS_PER_NODE=2 timeout 90 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 4 \
  ./norm "$CONTROL" >log 2>&1 </dev/null
grep -q '^norm ' log || broken "the job failed"
grep -qx 'norm 8' log || fail "the norm lacks the other group's parts"
