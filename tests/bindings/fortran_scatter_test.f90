! Gathers, scatters and extremes, on arrays with gaps and on ones that run backwards.
program fortran_scatter_test
  use, intrinsic :: iso_c_binding
  use ferry
  implicit none
  type(ferry_segment) :: segment
  integer :: me, n, i, stat
  integer, allocatable :: ranks(:)
  integer(c_size_t), allocatable :: offsets(:, :)
  real(c_double), allocatable :: values(:, :), matrix(:, :)
  real(c_double) :: row(4), rows(3, 2)
  type atom
    real(c_double) :: charge = 0, mass = 0
  end type
  type(atom), target :: atoms(3)
  real(c_double), pointer :: charges(:)

  call ferry_init()
  me = ferry_rank()
  n = ferry_size()
  call ferry_alloc(8_c_size_t*(4 + n), segment)
  ranks = [(i, i=0, n - 1), (i, i=0, n - 1)]
  offsets = spread(8_c_size_t*[0, 1, 4 + me], 2, 2*n)
  values = spread([(real(i, c_double), i=1, 2*n)], 1, 2)

  call ferry_scatter_accumulate(segment, ranks, offsets(1, :), values(1, :), scale=2.0_c_double)
  call ferry_scatter_combine(segment, ranks, offsets(2, :), values(1, :) + me, FERRY_MAX)
  call ferry_scatter(segment, ranks(2*n:1:-1), offsets(3, :), values(1, :))
  call ferry_gather(values(2, :), segment, ranks, offsets(3, :))
  if (any(values(2, :) /= 2*n - ranks) .or. values(1, 2) /= 2) error stop 'the last value did not stay'
  allocate (matrix(2, n))
  call ferry_gather(matrix, segment, ranks, offsets(3, :))
  if (any([matrix] /= values(2, :))) error stop 'a matrix with one element for each address'
  deallocate (matrix)
  row = -[1, 2, 3, 4] - me
  call ferry_combine(ferry_at(segment, 0, 16), row(2:1:-1), FERRY_MIN)
  call ferry_combine(ferry_at(segment, 1, 16), row(::2), FERRY_MIN)

  call ferry_scatter(segment, ranks(2:), offsets(1, :), values(1, :), stat)
  if (stat /= FERRY_ERR_ARGUMENT .or. index(ferry_last_error(), 'one for each') == 0) error stop 'too few ranks'
  call ferry_scatter_combine(segment, 0, 0_c_size_t, (1.0_c_float, 1.0_c_float), FERRY_MAX, stat)
  if (stat /= FERRY_ERR_ARGUMENT) error stop 'a complex maximum'
  call ferry_scatter(segment, ranks(:0), offsets(1, :0), values(1, :0))
  call ferry_scatter(segment, ranks(:0), offsets(1, :0), 2*values(1, :n - ferry_size()))
  call ferry_gather(row(:0), segment, pack(ranks, ranks < 0), pack(offsets, offsets < 0))
  charges => atoms%charge
  call ferry_scatter(segment, ranks(:0), offsets(1, :0), charges, stat)
  if (stat /= FERRY_ERR_ARGUMENT) error stop 'three components for no place'
  call ferry_barrier()

  call ferry_get(row, ferry_at(segment, me))
  if (row(1) /= 2*n*(2*me + 2 + n) .or. row(2) /= me + 2*n) error stop 'a wrong sum or maximum'
  if (me == 0 .and. any(row(3:) /= [-1 - n, -n])) error stop 'a wrong minimum from a backward section'
  if (me == 1 .and. any(row(3:) /= [-n, -2 - n])) error stop 'a wrong minimum from a section with gaps'
  call ferry_barrier()

  rows = reshape([1, 2, 3, 4, 5, 6], [3, 2])
  call ferry_scatter(segment, [me, me], 8_c_size_t*[0, 3], rows)
  call ferry_scatter_accumulate(segment, [me, me], 8_c_size_t*[1, 1], rows(::2, :), scale=10.0_c_double)
  call ferry_scatter_combine(segment, me, 32_c_size_t, [9.0_c_double, 0.0_c_double], FERRY_MAX)
  call ferry_gather(rows, segment, [me, me], 8_c_size_t*[3, 0])
  if (any(reshape(rows, [6]) /= [4, 9, 6, 1, 52, 93])) error stop 'wrong rows'
  call ferry_scatter(segment, [me], [0_c_size_t], rows, stat)
  if (stat /= FERRY_ERR_ARGUMENT) error stop 'two rows for one place'
  deallocate (ranks, offsets, values)
  call ferry_finalize()
end program
