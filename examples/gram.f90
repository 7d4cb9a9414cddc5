! The ranks share out the columns of a matrix A by a counter, and sum the products A(:,k) A(:,k)^T on rank 0.
!
!   gfortran gram.f90 $(pkg-config --cflags --libs ferry-fortran) -o gram
!   ferry run --nodes 2 --ranks-per-node 2 -- ./gram
program gram
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use ferry
  implicit none
  integer, parameter :: n = 8, columns = 100
  type(ferry_segment) :: counter, total
  real(real64) :: column(n), matrix(n, n)
  integer(int64) :: k
  integer :: i

  call ferry_init()
  call ferry_alloc(8_int64, counter)
  call ferry_alloc(8_int64*n*n, total, sums=FERRY_SUMS_EXACT)
  do
    call ferry_fetch_add(ferry_at(counter, 0), 1_int64, k)
    if (k >= columns) exit
    column = [(i + k, i=1, n)]
    call ferry_accumulate(ferry_at(total, 0), spread(column, 2, n)*spread(column, 1, n))
  end do
  call ferry_barrier()

  call ferry_get(matrix, ferry_at(total, 0))
  if (ferry_rank() == 0) print '(a, i0)', 'trace = ', nint(sum([(matrix(i, i), i=1, n)]))
  call ferry_finalize()
end program
