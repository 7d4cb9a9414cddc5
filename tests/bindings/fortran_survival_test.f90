! A pool without `stat` carries on when ranks fail, so the next save must tell of them. Runs on three nodes.
program fortran_survival_test
  use, intrinsic :: iso_fortran_env, only: int64
  use ferry
  implicit none
  type(ferry_segment) :: segment
  type(ferry_tasks) :: pool
  integer(int64) :: task
  integer :: stat
  character(4096) :: folder

  call get_command_argument(1, folder)
  call ferry_init()
  call ferry_alloc(8_int64, segment)
  call ferry_save(segment, trim(folder))
  if (ferry_rank() == 2) call kill(getpid(), 9)  ! With its share of the work undone.

  call ferry_tasks_begin(0_int64, [segment], pool)
  call ferry_tasks_next(pool, task)
  call ferry_tasks_end(pool)
  call ferry_save(segment, trim(folder), stat)
  if (stat /= FERRY_ERR_NOT_SAVED) error stop 'half-done work has replaced the save'
  call ferry_save(segment, trim(folder))
  call ferry_finalize()
  print '(a)', 'refused once'
end program
