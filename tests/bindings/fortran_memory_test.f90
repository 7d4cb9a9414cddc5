! A section that runs backwards needs a list of its elements. Without room for that, the call is refused.
program fortran_memory_test
  use, intrinsic :: iso_c_binding, only: c_int, c_long
  use, intrinsic :: iso_fortran_env, only: int64
  use ferry
  implicit none
  interface
    integer(c_int) function setrlimit(resource, limits) bind(c)
      import
      integer(c_int), value :: resource
      integer(c_long), intent(in) :: limits(2)
    end function
  end interface
  integer(c_int), parameter :: RLIMIT_DATA = 2
  integer(c_long), parameter :: limit = 256*2**20
  integer, parameter :: n = 2**24  ! The list has 24 bytes for each.
  type(ferry_segment) :: segment
  integer, allocatable :: values(:)
  integer :: stats(4), first

  call ferry_init()
  call ferry_alloc(4_int64*n, segment, mirrored=.false.)
  allocate (values(n), source=1)
  if (setrlimit(RLIMIT_DATA, [limit, limit]) /= 0) error stop 'setrlimit'
  call ferry_put(ferry_at(segment, 0), values(n:1:-1), stat=stats(1))
  call ferry_accumulate(ferry_at(segment, 0), values(n:1:-1), stat=stats(2))
  call ferry_get(values(n:1:-1), ferry_at(segment, 0), stat=stats(3))
  call ferry_allreduce(values(n:1:-1), FERRY_SUM, stat=stats(4))
  if (any(stats(:3) /= FERRY_ERR_NO_MEMORY) .or. stats(4) /= FERRY_ERR_ARGUMENT) error stop 'not refused'
  call ferry_get(first, ferry_at(segment, 0))
  if (first /= 0 .or. any(values /= 1)) error stop 'something was done'
  call ferry_finalize()
end program
