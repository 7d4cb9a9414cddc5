#!/bin/bash
# Two OpenMP threads call ferry_status_name, each at a place of its own. Each must get its own name. CONTROL=1 has one
# thread.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >program.f90 <<'END'
program names
  use ferry
  implicit none
  integer :: i, wrong = 0
  !$omp parallel sections reduction(+:wrong) private(i)
  do i = 1, 20000000
    if (ferry_status_name(FERRY_OK) /= 'FERRY_OK') wrong = wrong + 1
  end do
  !$omp section
  do i = 1, 20000000
    if (ferry_status_name(FERRY_ERR_UNREACHABLE) /= 'FERRY_ERR_UNREACHABLE') wrong = wrong + 1
  end do
  !$omp end parallel sections
  print '(i0, a)', wrong, ' names were wrong'
end program
END
read -ra flags < <(pkg-config --cflags --libs ferry-fortran)
gfortran -fopenmp program.f90 "${flags[@]}" -o program || broken "the program does not compile"
OMP_NUM_THREADS=$((2 - CONTROL)) timeout 100 ./program >log 2>&1
grep -q '^0 names' log || fail "threads got each other's lengths"
