! A task without `stat` pauses the other of two nodes, and makes the call that the argument names until it must wait.
! With `next` the output is unmirrored, so that the pool's own call times out.
! With `refused` the task adds to other memory, which is unmirrored, until an accumulate is not even accepted.
! With `unwatched` it fences, in a pool that is unwatched.
! With `outage` it pauses both agents instead, so that no memory moves.
program fortran_pause_test
  use, intrinsic :: iso_c_binding, only: c_int, c_loc
  use, intrinsic :: iso_fortran_env, only: error_unit, int64
  use ferry
  implicit none
  interface
    integer(c_int) function getpgrp() bind(c)
      import
    end function
  end interface
  integer, parameter :: sigstop = 19
  integer(int64), target :: ones(16384) = 1
  integer(int64) :: task, part, total
  integer :: groups(0:1), other, terms, stat, i
  character(16) :: name
  type(ferry_segment) :: sums, output
  type(ferry_request) :: request
  type(ferry_tasks) :: pool
  type(ferry_counters) :: counters

  call get_command_argument(1, name)
  terms = merge(1, 32, name == 'next' .or. name == 'outage')
  call ferry_init()
  other = 1 - ferry_rank()
  groups = 0
  groups(ferry_rank()) = getpgrp()
  call ferry_allreduce(groups, FERRY_SUM)
  call ferry_alloc(8_int64*size(ones), sums, mirrored=name /= 'next' .and. name /= 'refused')
  output = sums
  if (name == 'refused') call ferry_alloc(8_int64, output)

  call ferry_tasks_begin(1_int64, [output], pool)
  if (name == 'unwatched') call ferry_tasks_unwatch(pool)
  do
    call ferry_tasks_next(pool, task)
    if (task < 0) exit
    if (name == 'outage') then
      call ferry_accumulate(ferry_at(sums, other), ones(:1))
      call kill(groups(0), sigstop)
      call kill(groups(1), sigstop)
      write (error_unit, '(a, i0, a, i0)') 'pausing ', groups(0), ' ', groups(1)
      flush (error_unit)
      call sleep(1)  ! A signal stops a process only once one of its threads has run.
      cycle
    end if
    write (error_unit, '(a, i0)') 'pausing ', groups(other)
    flush (error_unit)
    call kill(-groups(other), sigstop)
    do
      call ferry_node_counters(counters)
      if (counters%failovers > 0) exit
      call sleep(1)
    end do
    do i = 1, terms
      if (name == 'vector') then
        call ferry_accumulate_vector(ferry_at(sums, other), [ferry_piece(c_loc(ones), 0, 8*size(ones))], 1_int64)
      else if (name == 'refused') then
        call ferry_start_accumulate(ferry_at(sums, other), ones, request)
        call ferry_wait(request)
      else
        call ferry_accumulate(ferry_at(sums, other), ones(:merge(size(ones), 1, name == 'accumulate')))
      end if
      if (name == 'flush') call ferry_flush(other)
      if (name == 'fence' .or. name == 'unwatched') call ferry_fence()
    end do
  end do
  call ferry_tasks_end(pool)

  total = 0
  do i = 0, 1
    stat = FERRY_ERR_UNREACHABLE
    do while (stat == FERRY_ERR_UNREACHABLE)
      call ferry_get(part, ferry_at(sums, i), stat=stat)
    end do
    if (stat /= FERRY_OK) error stop 'the sum cannot be read'
    total = total + part
  end do
  if (total /= terms) error stop 'the sum is wrong'
  call ferry_finalize()
end program
