# How to build Global Arrays' tests, its two native runtimes and NWChem in $work. Source it after debian.sh.

jobs=${JOBS:-$(nproc)}
system_libraries=/usr/lib/$(uname -m)-linux-gnu
build_packages=(build-essential gfortran dpkg-dev autoconf automake libtool pkg-config openmpi-bin libopenmpi-dev)
ga_packages=(libglobalarrays-dev libarmci-mpi-dev libscalapack-openmpi-dev libblas-dev liblapack-dev)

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
        SCALAPACK=-lscalapack-openmpi EXTERNAL_GA_PATH=$system_libraries/ga/openmpi \
        NWCHEM_MODULES="nwdft driver solvation mp2_grad ccsd tce" make -C "$work/nwchem/src" "$@"
}

# Leaves $work/nwchem-armci-mpi.
build_nwchem() {
    sed -i 's/MAKEFLAGS = -j 1 /MAKEFLAGS = /' "$work/nwchem/src/config/makefile.h"
    nwchem_make nwchem_config
    nwchem_make 64_to_32
    nwchem_make -j"$jobs"
    cp "$work/nwchem/bin/LINUX64/nwchem" "$work/nwchem-armci-mpi"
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
