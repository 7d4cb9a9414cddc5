#!/bin/bash
# Ten groups each make a work array and a counter, and free the work array. Their slabs together must keep to the bound,
# so that 864 MiB still fit into a node of 1 GiB. CONTROL=1 frees each work array before the counter is made.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >program.c <<'END'
#include <armci.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  int me, control = atoi(argv[1]);
  void *work[4], *counter[4], *large[4];
  static ARMCI_Group groups[16];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  ARMCI_Init();
  for (int set = 3; set < 15; ++set) {
    int ranks[4], count = 0, own;
    for (int rank = 0; rank < 4; ++rank)
      if (set >> rank & 1) ranks[count++] = rank;
    if (count < 2) continue;
    ARMCI_Group_create(count, ranks, &groups[set]);
    if (!(set >> me & 1)) continue;
    ARMCI_Group_rank(&groups[set], &own);
    ARMCI_Malloc_group(work, 8 << 20, &groups[set]);
    if (!control) ARMCI_Malloc_group(counter, 8, &groups[set]);
    ARMCI_Free_group(work[own], &groups[set]);
    if (control) ARMCI_Malloc_group(counter, 8, &groups[set]);
  }
  ARMCI_Barrier();
  if (me == 0) puts("only the counters are left"), fflush(stdout);
  ARMCI_Malloc(large, 216 << 20); /* 864 MiB in all, which leaves 160 */
  if (me == 0) puts("allocated"), fflush(stdout);
  ARMCI_Finalize();
  return MPI_Finalize();
}
END
read -ra flags < <(pkg-config --cflags --libs ferry-armci-openmpi)
mpicc.openmpi program.c "${flags[@]}" \
  -Wl,-rpath,"$(pkg-config --variable=libdir ferry-armci-openmpi)" -o program || exit 2
FERRY_MEMORY=1GiB TMPDIR=$PWD timeout -k 5 90 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none \
  --mca btl self,vader --mca btl_vader_backing_directory "$PWD" -n 4 ./program "${CONTROL:-0}" >log 2>&1 </dev/null
head -n 4 log
grep -q 'only the counters' log || { echo "the job did not get as far as the large array"; exit 2; }
grep -qx allocated log && { echo "right: 864 MiB fit into 1 GiB beside ten counters"; exit 0; }
echo "wrong: 864 MiB did not fit into 1 GiB beside ten counters of 8 bytes a rank"
exit 1
