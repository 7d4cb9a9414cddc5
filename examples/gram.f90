! The ranks share out the columns of a matrix A by a pool of tasks, and sum the products A(:,k) A(:,k)^T on one rank.
!
!   gfortran gram.f90 $(pkg-config --cflags --libs ferry-fortran) -o gram
!   ferry run --nodes 2 --ranks-per-node 2 --survive -- ./gram
program gram
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, output_unit, real64
  use ferry
  implicit none
  integer, parameter :: n = 8
  integer(int64), parameter :: columns = 100
  type(ferry_segment) :: total
  type(ferry_tasks) :: pool
  real(real64) :: column(n), matrix(n, n)
  integer(int64) :: k
  integer :: home, stat, i

  call ferry_init()
  call ferry_alloc(8_int64*n*n, total, sums=FERRY_SUMS_EXACT, stat=stat)
  call allow_failed_ranks(stat)
  home = 0
  do while (ferry_rank_failed(home))  ! A rank that failed before the allocation has no part in it.
    home = home + 1
  end do

  call ferry_tasks_begin(columns, [total], pool)  ! Each counts once, whoever dies.
  do
    call ferry_tasks_next(pool, k)
    if (k < 0) exit
    column = [(i + k, i=1, n)]
    call ferry_accumulate(ferry_at(total, home), spread(column, 2, n)*spread(column, 1, n))
  end do
  call ferry_tasks_end(pool)

  call ferry_tasks_begin(1_int64, [ferry_segment ::], pool)  ! One rank prints, and another if that one dies.
  do
    call ferry_tasks_next(pool, k)
    if (k < 0) exit
    call ferry_get(matrix, ferry_at(total, home))
    print '(a, i0)', 'trace = ', nint(sum([(matrix(i, i), i=1, n)]))
    flush (output_unit)
  end do
  call ferry_tasks_end(pool)
  call ferry_finalize(stat)
  call allow_failed_ranks(stat)

contains

  subroutine allow_failed_ranks(stat)
    integer, intent(in) :: stat
    if (any(stat == [FERRY_OK, FERRY_ERR_RANKS_FAILED, FERRY_ERR_UNPROTECTED])) return
    write (error_unit, '(a)') ferry_last_error()
    error stop
  end subroutine
end program
