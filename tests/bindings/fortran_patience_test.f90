! A lock without `stat` says that it waits, and gives up in the end. Runs on two nodes, with short settings.
program fortran_patience_test
  use, intrinsic :: iso_fortran_env, only: int64
  use ferry
  implicit none
  type(ferry_segment) :: segment
  integer :: stat

  call ferry_init()
  stat = FERRY_ERR_TIMEOUT
  do while (stat == FERRY_ERR_TIMEOUT)
    call ferry_alloc(8_int64, segment, stat=stat)
  end do
  ! Whichever rank comes first keeps the mutex.
  call ferry_lock(ferry_at(segment, 0))
  do
    call sleep(1)
  end do
end program
