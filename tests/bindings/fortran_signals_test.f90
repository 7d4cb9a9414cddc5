! Signals, lists of requests and the try-lock in Fortran. Each rank sends to the next.
program fortran_signals_test
  use, intrinsic :: iso_c_binding
  use ferry
  implicit none
  type(ferry_segment) :: grid, flags
  type(ferry_address) :: to, signal, own
  type(ferry_request) :: requests(3)
  real(c_double) :: a(2, 3) = reshape([1, 2, 3, 4, 5, 6], [2, 3])
  real(c_double), asynchronous :: got(4, 3)
  integer(c_int64_t) :: seen
  integer :: i, index, stat, statuses(3), times(3), takers
  logical :: taken

  call ferry_init()
  call ferry_alloc(96_c_size_t, grid)
  call ferry_alloc(16_c_size_t, flags)
  to = ferry_at(grid, modulo(ferry_rank() + 1, ferry_size()))
  signal = ferry_at(flags, to%rank)
  own = ferry_at(flags, ferry_rank())

  call ferry_put_signal(to, a, signal, 9_c_int64_t, within=[1, 3], stat=stat)
  call expect(stat == FERRY_ERR_ARGUMENT, 'a section that does not fit')
  call ferry_barrier()
  call ferry_wait_until(own, FERRY_NE, 0_c_int64_t, seconds=0.01_c_double, type=FERRY_INT32, stat=stat)
  call expect(stat == FERRY_ERR_TIMEOUT, 'a value that does not come')
  call ferry_barrier()

  call ferry_put_signal(to, a, signal, 5_c_int64_t, within=[4, 3])
  call ferry_put_signal(ferry_at(grid, to%rank, 16), a(2:1:-1, :), signal, 2_c_int64_t, FERRY_SIGNAL_ADD, [4, 3])
  call ferry_wait_until(own, FERRY_GT, 5_c_int64_t, sender=modulo(ferry_rank() - 1, ferry_size()), seen=seen)
  call ferry_get(got, ferry_at(grid, ferry_rank()))
  call expect(seen == 7 .and. all(got(:2, :) == a) .and. all(got(4:3:-1, :) == a), 'the data of two signals')

  got = 0
  times = 0
  do i = 1, 3
    call ferry_start_get(got(:, i), ferry_at(grid, to%rank, 32*(i - 1)), requests(i))
  end do
  do
    call ferry_wait_any(requests(::2), index)
    if (index == 0) exit
    times(index) = times(index) + 1
  end do
  statuses = -1
  call ferry_wait_all(requests, statuses)
  call expect(all(times == [1, 1, 0]) .and. all(statuses == FERRY_OK) .and. all(got(:2, :) == a), 'lists of requests')

  call ferry_try_lock(ferry_at(flags, 0, 8), taken)
  takers = merge(1, 0, taken)
  call ferry_allreduce(takers, FERRY_SUM)
  call expect(takers == 1 .and. .not. ferry_rank_dead(0), 'one taker')
  call expect(ferry_status_name(FERRY_ERR_DEAD_RANK) == 'FERRY_ERR_DEAD_RANK', 'the name of the status')
  call ferry_finalize()
contains
  subroutine expect(condition, what)
    logical, intent(in) :: condition
    character(*), intent(in) :: what
    if (.not. condition) error stop what
  end subroutine
end program
