! A task that is run again adds the same tiles, from scratch arrays that are laid out in other ways. Runs on three nodes.
program fortran_rerun_test
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use ferry
  implicit none
  integer, parameter :: n = 4
  type(ferry_segment) :: total
  type(ferry_tasks) :: pool
  real(real64) :: tile(n, n, n), larger(n + 2, n + 1, n), reversed(n, n, n), sums(n, 2*n, n), expected(n, 2*n, n)
  integer(int64) :: task
  integer :: i

  tile = reshape([(i, i=1, n**3)], shape(tile))
  larger = -1
  larger(:n, :n, :) = tile
  reversed = tile(n:1:-1, :, n:1:-1)
  call ferry_init()
  call ferry_alloc(8_int64*size(sums), total)
  call ferry_tasks_begin(1_int64, [total], pool)
  if (ferry_rank() == 2) then
    call ferry_tasks_next(pool, task)
    do i = 1, 2
      call add(tile)
    end do
    call ferry_fence()
    call kill(0, 9)  ! A node is a process group.
  end if
  call await_crash()
  do
    call ferry_tasks_next(pool, task)
    if (task < 0) exit
    call add(larger(:n, :n, :))
    call add(reversed(n:1:-1, :, n:1:-1))
  end do
  call ferry_tasks_end(pool)

  expected = reshape(2*tile, shape(expected), pad=[0d0])
  expected(:, :n, :) = expected(:, :n, :) + 2*tile
  call ferry_get(sums, ferry_at(total, 0))
  call ferry_finalize()
  if (all(sums == expected)) print '(a)', 'counted once'

contains

  ! Once to bytes that follow each other, and once to a section with gaps.
  subroutine add(values)
    real(real64), intent(in) :: values(:, :, :)
    call ferry_accumulate(ferry_at(total, 0), values)
    call ferry_accumulate(ferry_at(total, 0), values, within=shape(sums))
  end subroutine

  subroutine await_crash()
    type(ferry_counters) :: counters
    do
      call ferry_node_counters(counters)
      if (counters%failovers > 0) exit
      call sleep(1)
    end do
  end subroutine
end program
