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
  ARMCI_Init_args(&argc, &argv); // Which starts MPI.
  ARMCI_Finalize();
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

# Global Arrays' CMake build takes its runtime's objects and headers from the folder comex. Others find it by its export.
mkdir -p ga/comex && cd ga
sed 's/main(/start(/' ../client.c >start.c
cat >CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.18)
project(Imitation C)
find_package(MPI REQUIRED)
add_library(ga start.c $<TARGET_OBJECTS:armci_comex>)
target_include_directories(ga PRIVATE comex/src-armci)
target_link_libraries(ga PUBLIC MPI::MPI_C)
add_subdirectory(comex)
install(TARGETS ga EXPORT ga)
install(EXPORT ga DESTINATION lib)
END
source ../cmake-ga.sh
mkdir ../user && cd ../user
cat >user.c <<'END'
#include <ga/armci.h>
int start(int argc, char** argv);
int main(int argc, char** argv) { return ARMCI_Initialized() || start(argc, argv); }
END
cat >CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.18)
project(User C)
find_package(MPI REQUIRED)
include($ENV{HOME}/ga/lib/ga.cmake)
add_executable(user user.c)
target_include_directories(user PRIVATE $ENV{HOME}/ga/include)
target_link_libraries(user ga)
END
cmake -B . && make
grep "$HOME/ferry/.*ferry-armci" <(ldd user)
FERRY_RANKS_PER_NODE=1 mpirun -n 2 ./user
