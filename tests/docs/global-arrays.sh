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

# Global Arrays' configure turns the prefix into -I and -L, and takes the first libarmci that links. The system has one
# too, here. The program must get ours, and start with no help for the loader.
mkdir system
echo 'int ARMCI_Init(void) { return 0; }' | cc -x c -shared -o system/libarmci.so -
cat >client.c <<'END'
#include <armci.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (!ARMCI_Init_mpi_comm(MPI_COMM_WORLD)) return 1;
  ARMCI_Finalize();
  return MPI_Finalize();
}
END
cat >configure <<'END'
#!/bin/bash
prefix=${2#--with-armci=}
LIBRARY_PATH=system mpicc client.c -o client -I"$prefix/include" -L"$prefix/lib" -larmci
END
chmod +x configure
source configure-ga.sh
grep "$HOME/ferry/.*ferry-armci" <(ldd client)
FERRY_RANKS_PER_NODE=1 mpirun -n 2 ./client
