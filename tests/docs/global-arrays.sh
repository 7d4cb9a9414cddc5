# Gives docs/global-arrays.md a program to relink, and runs the result.
cat >program.c <<'END'
#include <ga.h>
#include <macdecls.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  GA_Initialize();
  int side = 100, array = NGA_Create(C_INT, 1, &side, "ones", NULL), one = 1;
  GA_Fill(array, &one);
  int wrong = GA_Idot(array, array) != side;
  GA_Terminate();
  MPI_Finalize();
  return wrong;
}
END
mpicc.openmpi -c program.c
source blocks.sh
grep ferry-armci-openmpi <(ldd a.out)
FERRY_RANKS_PER_NODE=1 mpirun.openmpi -n 2 ./a.out
