#!/bin/bash
# On libarmci, as on ComEx, the norm of a group's array includes the other groups' arrays while the world is the default.
# Cause: Global Arrays makes the same calls as for a reduction among all ranks. See journal/calls-without-a-group.md.
# With CONTROL=1 each group is the default.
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
  int me = GA_Nodeid(), members[] = {me / 2 * 2, me / 2 * 2 + 1}, side = 8;
  const int pair = GA_Pgroup_create(members, 2), of_pair = NGA_Create_config(C_DBL, 1, &side, "pair", NULL, pair);
  double one = 1, norm;
  GA_Fill(of_pair, &one);
  if (atoi(argv[1])) GA_Pgroup_set_default(pair);
  GA_Norm1(of_pair, &norm);
  if (me == 0) printf("norm %g\n", norm);
  GA_Destroy(of_pair);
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
grep -qx 'norm 8' log || fail "the norm includes the other group's array"
