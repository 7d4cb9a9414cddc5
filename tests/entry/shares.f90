! Entry points are this program's only barriers, so it must hear of each death there: by `failed`, or by being stopped.
program shares
  use ferry
  use iso_fortran_env, only: int8
  implicit none
  type(ferry_saved) :: saved
  type(ferry_segment) :: none(0)
  logical :: found, failed

  call ferry_init()
  call ferry_catch_up(saved, found)
  call ferry_admit(none, [0_int8], failed)
  if (failed .or. found) print '(a)', 'WRONG'
  if (ferry_rank() == 1) call kill(getpid(), 9)
  call ferry_admit(none, [0_int8], failed)
  if (ferry_rank() == 2) call kill(getpid(), 9)
  if (.not. failed) print '(a)', 'WRONG'
  if (ferry_rank_failed(1)) print '(a)', 'right'
  call ferry_admit(none, [0_int8])
  print '(a)', 'WRONG'
end program
