# Builds other people's programs from Debian's source packages, in the folder $work. Source it after scripts/common.sh.

root=$PWD
work=$(mkdir -p "$work" && realpath "$work")
system_libraries=/usr/lib/$(uname -m)-linux-gnu

die() { say "$@" && exit 1; }

# step NAME COMMAND...: runs the command in a subshell unless it has succeeded before, with its output in a log.
step() {
  local name=$1
  shift
  mkdir -p "$work/log"
  (
    flock 9
    [[ ! -e $work/log/$name.done ]] || exit 0
    say "$name (log: $work/log/$name.log)"
    with_progress "$name" "$work/log/$name.log" "$@"
    touch "$work/log/$name.done"
  ) 9>"$work/log/$name.lock"
}

# unpack_source PACKAGE: puts it in $work/PACKAGE. It comes from the Debian mirror that apt already uses, through a
# private list of sources, so the system's own list stays as it is.
unpack_source() {
  local apt=$work/apt-$1 options
  rm -rf "$apt" "${work:?}/$1"
  mkdir -p "$apt"/{lists/partial,cache,none}
  apt-get indextargets --no-release-info --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Created-By: Packages' \
    "Release: $(. /etc/os-release && echo "$VERSION_CODENAME")" 'Component: main' | sort -u >"$apt/sources.list"
  options=(-o Dir::Etc::SourceList="$apt/sources.list" -o Dir::Etc::SourceParts="$apt/none"
    -o Dir::State::Lists="$apt/lists" -o Dir::Cache="$apt/cache")
  apt-get "${options[@]}" update
  (cd "$apt" && apt-get "${options[@]}" source --download-only "$1")
  dpkg-source --extract "$apt"/*.dsc "$work/$1"
  rm -rf "$apt"
}

unpack_ga() {
  unpack_source ga
  cd "$work/ga" && autoreconf -fi
}

# configure_ga DIRECTORY OPTIONS...
configure_ga() {
  rm -rf "${work:?}/$1" && mkdir "$work/$1" && cd "$work/$1"
  shift
  ../ga/configure MPICC=mpicc.openmpi MPICXX=mpicxx.openmpi MPIF77=mpif77.openmpi "$@"
}

# The tests are configured as Debian configures the library that they are linked with.
configure_ga_tests() {
  configure_ga ga-tests --with-tcgmsg --with-scalapack=-lscalapack-openmpi --with-blas4=-lblas \
    --with-lapack=-llapack --with-mpi --with-armci=-larmci-openmpi MPI_FLAVOR=openmpi LDFLAGS=-pthread
  make config.fh global/src/ga-wapi.h global/src/ga-wapidefs.h
}

nwchem_make() {
  NWCHEM_TOP=$work/nwchem NWCHEM_TARGET=LINUX64 FC=gfortran USE_MPI=y USE_MPIF=y USE_MPIF4=y USE_NOFSCHECK=y \
    USE_64TO32=y BLAS_SIZE=4 BLASOPT="-lblas -llapack" LAPACK_LIB=-llapack USE_SCALAPACK=y SCALAPACK_SIZE=4 \
    SCALAPACK=-lscalapack-openmpi EXTERNAL_GA_PATH=${ga_path:-$system_libraries/ga/openmpi} \
    NWCHEM_MODULES="nwdft driver solvation mp2_grad ccsd tce" make -C "$work/nwchem/src" "$@"
}

# Leaves $work/nwchem-armci-mpi.
build_nwchem() {
  cd "$work/nwchem/src"
  sed -i 's/MAKEFLAGS = -j 1 /MAKEFLAGS = /' config/makefile.h
  # The script behind 64_to_32 compiles a pattern for each BLAS name on each line. Let it skip lines that have none.
  sed -i 's#^\tif ( /^c/ ||#& !/@{[join "|", @from]}/io ||#' config/64_to_32.pl
  nwchem_make nwchem_config
  nwchem_make directories
  # Make takes a second to start in each folder, so the two steps before compiling visit all folders at once.
  echo 'include config/makefile.h
SUBDIRS = $(NWSUBDIRS)
64_to_32 include_stamp: ; $(MAKESUBDIRS) && touch $@' >at_once.mk
  nwchem_make -f at_once.mk 64_to_32 include_stamp 'MAKESUBDIRS=+echo $(SUBDIRS) | xargs -n 1 -P 0 $(MAKE) $@ -C'
  # So does compiling, within the limit on jobs. Folders share archives, whose lock must then be a real one.
  echo '%.folder: ; +$(MAKE) -C $*' | tee -a GNUmakefile >>config/makelib.h
  echo 'libraries: $(SUBDIRS:%=%.folder) ; @:' >>GNUmakefile
  echo 'subdirs: $(SUBDIRS:%=%.folder) ; @:' >>config/makelib.h
  printf '#!/bin/sh\nuntil (set -C && : >"$2") 2>/dev/null; do sleep 0.05; done\n' >config/lockfile
  printf 'FDEBUG += -g0\nFOPTIMIZE += -g0\n' >>config/makefile.h  # The same code, without debugging information.
  nwchem_make -j"$jobs"
  cp "$work/nwchem/bin/LINUX64/nwchem" "$work/nwchem-armci-mpi"
}

# All of Global Arrays on its progress ranks, and otherwise as Debian configures it. Installed in $work/ga-mpi-pr.
build_ga_on_mpi_pr() {
  configure_ga build-ga-mpi-pr --with-tcgmsg --with-scalapack=-lscalapack-openmpi --with-blas4=-lblas \
    --with-lapack=-llapack --with-mpi --with-mpi-pr --disable-shared --prefix="$work/ga-mpi-pr" MPI_FLAVOR=openmpi \
    CFLAGS="-O3 -march=native" LDFLAGS=-pthread
  make -j"$jobs" install
}

# Leaves $work/nwchem-mpi-pr.
relink_nwchem_with_mpi_pr() {
  ga_path=$work/ga-mpi-pr nwchem_make link
  mv "$work/nwchem/bin/LINUX64/nwchem" "$work/nwchem-mpi-pr"
  nm "$work/nwchem-mpi-pr" | grep -w comex_init
}

# build_native mpi-pr|classic: one of Global Arrays' own runtimes, installed in $work/NAME.
build_native() {
  local folder=comex network=--with-mpi-pr
  [[ $1 == mpi-pr ]] || folder=armci network=--with-sockets
  rm -rf "$work/build-$1" && mkdir "$work/build-$1" && cd "$work/build-$1"
  ../ga/$folder/configure MPICC=mpicc.openmpi MPICXX=mpicxx.openmpi CFLAGS="-O3 -march=native -fcommon" \
    --prefix="$work/$1" --with-mpi $network --without-blas --disable-f77 --disable-shared
  make -j"$jobs" install
}

# Builds ferry in build/, and sets $ferry_libraries to what links its libarmci.
build_ferry() {
  install_packages build mpi peers
  configure build -DCMAKE_BUILD_TYPE=Release
  compile build --target halcyon ferry-armci-openmpi ferry_agent ferry_cli ferry-bench floor
  ferry_libraries="-L$root/build/lib -Wl,-rpath,$root/build/lib -lferry-armci-openmpi"
}
