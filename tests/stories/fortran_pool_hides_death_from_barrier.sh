#!/bin/bash
# Rank 1 is killed before its share of work, and a Fortran pool without `stat` is the first to meet that. The next barrier must report
# it to every survivor, and the one after it must not.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
pkg-config --exists ferry-fortran || exit 77
cat >test.f90 <<'END'
program test
  use ferry
  use iso_fortran_env, only: int64
  implicit none
  type(ferry_tasks) :: pool
  integer(int64) :: task
  integer :: first, second
  call ferry_init()
  if (ferry_rank() == 1) call kill(getpid(), 9)
  call ferry_tasks_begin(0_int64, [ferry_segment ::], pool)
  call ferry_tasks_next(pool, task)
  call ferry_tasks_end(pool)
  call ferry_barrier(stat=first)
  call ferry_barrier(stat=second)
  if (first == FERRY_ERR_RANKS_FAILED .and. second == FERRY_OK) print '(a)', 'told once'
  call ferry_finalize()
end program
END
read -ra flags < <(pkg-config --cflags --libs ferry-fortran)
gfortran test.f90 "${flags[@]}" -o test || broken "the program does not compile"
timeout -k 5 90 ferry run --nodes 3 --survive -- ./test &>log </dev/null
(($(grep -c '^told once' log) == 2)) || fail "not every survivor was told once"
