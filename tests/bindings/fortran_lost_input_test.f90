! A task that is told by `stat` that its input is lost may make up for it. Its pool ends well if it is unwatched, and
! otherwise with that error. Runs on three nodes.
program fortran_lost_input_test
  use, intrinsic :: iso_fortran_env, only: int64
  use ferry
  implicit none
  type(ferry_segment) :: input, output
  type(ferry_tasks) :: pool
  integer(int64) :: task, word(1)
  integer :: stat, round

  call ferry_init()
  call ferry_alloc(8_int64, output)
  call ferry_alloc(8_int64, input, mirrored=.false.)
  call ferry_barrier(stat)
  if (ferry_rank() == 2) call kill(0, 9)  ! A node is a process group.
  call ferry_barrier(stat)

  do round = 1, 2
    call ferry_tasks_begin(1_int64, [output], pool)
    if (round == 2) call ferry_tasks_unwatch(pool)
    do
      call ferry_tasks_next(pool, task, stat)
      if (task < 0) exit
      stat = FERRY_OK
      do while (stat == FERRY_OK .or. stat == FERRY_ERR_UNREACHABLE)
        call ferry_get(word, ferry_at(input, 2), stat=stat)
      end do
      if (stat /= FERRY_ERR_LOST) error stop 'the input is not lost'
      word = 5
      call ferry_accumulate(ferry_at(output, 0), word, stat=stat)
    end do
    if (round == 2) exit
    call ferry_tasks_end(pool, stat)
    if (stat /= FERRY_ERR_LOST) error stop 'the pool has not failed'
    if (index(ferry_last_error(), 'ferry_tasks_unwatch') == 0) error stop 'the message does not say what to do'
  end do
  call ferry_tasks_end(pool)
  call ferry_get(word, ferry_at(output, 0))
  call ferry_finalize()
  if (word(1) == 5) print '(a)', 'made up for'
end program
