#!/bin/bash
# A Fortran program that calls ferry_alloc must link and run under -fno-underscoring and -fsecond-underscore, which
# older codes use. With CONTROL=1 neither flag is given.
source "$(dirname "$0")/../support/scene.sh"
pkg-config --exists ferry-fortran || exit 77
in_own_namespaces "$@"
cat >test.f90 <<'END'
program test
  use, intrinsic :: iso_c_binding, only: c_size_t
  use ferry
  implicit none
  type(ferry_segment) :: segment
  call ferry_init()
  call ferry_alloc(8_c_size_t, segment)
  call ferry_finalize()
end program
END
read -ra flags < <(pkg-config --cflags --libs ferry-fortran)
gfortran test.f90 "${flags[@]}" -o test || broken "the program does not compile"
for flag in -fno-underscoring -fsecond-underscore; do
  [[ $CONTROL == 0 ]] || flag=-O0
  gfortran "$flag" test.f90 "${flags[@]}" -o test >log 2>&1 || fail "the program does not link with $flag"
  timeout 25 ferry run --nodes 2 -- ./test >log 2>&1 </dev/null || fail "the program fails with $flag"
done
