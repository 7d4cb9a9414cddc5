#!/bin/bash
# A Fortran program has steps of an entry point, a share of work for each rank, and a pool. Rank 1 is killed before it has done a share.
# The pool carries on through that, so the next entry point must report it: in `failed`, or else by stopping the program.
source "$(dirname "$0")/../support/scene.sh"
pkg-config --exists ferry-fortran || exit 77
in_own_folder
cat >program.F90 <<'END'
program steps
  use ferry
  use iso_fortran_env, only: int8, int64
  implicit none
  type(ferry_saved) :: saved
  type(ferry_segment) :: sums
  type(ferry_tasks) :: pool
  integer(int64) :: task, total
  integer :: first = 1, step
  logical :: found, failed

  call ferry_init()
  call ferry_catch_up(saved, found)
  if (found) then
    call ferry_saved_restore(saved, 1, sums)
    first = transfer(saved%state, first)
  else
    call ferry_alloc(8_int64, sums)
  end if
  do step = first, 3
    failed = .false.
    if (ASKS == 1) call ferry_admit([sums], transfer(step, [0_int8]), failed)
    if (ASKS == 0) call ferry_admit([sums], transfer(step, [0_int8]))
    if (failed) then
      print '(a)', 'told'
      exit
    end if
    if (step == 2 .and. ferry_rank() == 1 .and. .not. found) call kill(getpid(), 9)
    call ferry_accumulate(ferry_at(sums, 0), 1000_int64)
    call ferry_tasks_begin(10_int64, [sums], pool)
    do
      call ferry_tasks_next(pool, task)
      if (task < 0) exit
      call ferry_accumulate(ferry_at(sums, 0), 1_int64)
    end do
    call ferry_tasks_end(pool)
  end do
  call ferry_barrier()
  call ferry_get(total, ferry_at(sums, 0))
  if (ferry_rank() == 0) print '(a, i0)', 'sum ', total
  call ferry_finalize()
end program
END
read -ra flags < <(pkg-config --cflags --libs ferry-fortran)
reports=('ferry_admit.*FERRY_ERR_RANKS_FAILED' '^told')
for asks in 0 1; do
  gfortran -DASKS=$asks program.F90 "${flags[@]}" -o program || broken "the program does not compile"
  timeout 60 ferry run --nodes 3 --survive -- ./program >log 2>&1
  grep -q "${reports[asks]}" log || fail "no entry point has told of the failure"
done
