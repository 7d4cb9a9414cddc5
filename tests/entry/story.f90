! Rank 0 dies in a task, and the others wait in theirs until its successor has one.
program story
  use ferry
  use iso_fortran_env, only: int8, int64
  implicit none
  type(ferry_saved) :: saved
  type(ferry_segment) :: total, flag
  type(ferry_tasks) :: pool
  integer(int64) :: task, word
  integer :: first = 1, step
  logical :: found

  call ferry_init()
  call ferry_catch_up(saved, found)
  if (found .neqv. ferry_is_newcomer()) print '(a)', 'WRONG'
  if (found) then
    call ferry_saved_restore(saved, 1, total)
    call ferry_saved_restore(saved, 2, flag)
    first = transfer(saved%state, first)
    call ferry_saved_close(saved)
  else
    call ferry_alloc(8_int64, total)
    call ferry_alloc(8_int64, flag)
  end if

  do step = first, 3
    call ferry_admit([total, flag], transfer(step, [0_int8]))
    call ferry_tasks_begin(10_int64, [total], pool)
    do
      call ferry_tasks_next(pool, task)
      if (task < 0) exit
      call ferry_accumulate(ferry_at(total, 0, 0), step*task)
      if (step == 2 .and. ferry_rank() == 0 .and. .not. found) call kill(getpid(), 9)
      if (found) call ferry_put(ferry_at(flag, 1, 0), 1_int64)
      word = 0
      do while (step == 2 .and. word == 0)
        call ferry_get(word, ferry_at(flag, 1, 0))
      end do
    end do
    call ferry_tasks_end(pool)
  end do

  call ferry_get(word, ferry_at(total, 0, 0))
  if (word == 6*45 .and. .not. ferry_rank_failed(0)) print '(a)', 'right'
  call ferry_finalize()
end program
