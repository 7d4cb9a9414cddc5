#!/bin/bash
# On libarmci, a group's array that fits ends the job, since the room of a small array of the world, long destroyed, is still held.
# Cause: allocate_segment in armci/memory.cpp frees empty slabs only for the world, since that is a collective of all ranks.
# CONTROL=1 leaves the small array out.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
type mpicc.openmpi &>/dev/null || exit 77
in_own_folder
cat >room.c <<'END'
#include <ga.h>
#include <mpi.h>
#include <stdlib.h>

static void make_and_destroy(int mib_a_rank) {
  int elements = GA_Nnodes() * (mib_a_rank << 17);
  GA_Destroy(NGA_Create(C_DBL, 1, &elements, "array", NULL));
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  GA_Initialize();
  int me = GA_Nodeid(), pair[] = {me / 2 * 2, me / 2 * 2 + 1};
  if (!atoi(argv[1])) make_and_destroy(3);
  GA_Pgroup_set_default(GA_Pgroup_create(pair, 2));
  make_and_destroy(122);
  GA_Pgroup_set_default(GA_Pgroup_get_world());
  GA_Terminate();
  MPI_Finalize();
}
END
read -ra flags < <(pkg-config --libs ferry-armci-openmpi)
mpicc.openmpi room.c -lga-openmpi "${flags[@]}" -lscalapack-openmpi -llapack -lblas -lgfortran -lm -o room ||
  broken "it does not link"
run() {
  FERRY_RANKS_PER_NODE=2 FERRY_MEMORY=256MiB timeout 100 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 4 \
    ./room "$1" >log 2>&1 </dev/null
}
run 1 || broken "the array does not fit even in a fresh job"
run "$CONTROL" && exit 0
grep -q NO_MEMORY log || broken "the job has failed for another reason"
fail "empty slabs keep the room that a group's array needs"
