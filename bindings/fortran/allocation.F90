! ferry_alloc. To gfortran's present(), the group [integer ::] is absent, and would so stand for the whole job.
! Only the raw argument shows that it is there, so the call goes by way of sections.cpp.
module ferry_allocation
#ifdef __GFORTRAN__
  use, intrinsic :: iso_c_binding, only: c_double, c_size_t
  use ferry_core, only: ferry_segment
  implicit none

  interface ferry_alloc
    subroutine ferry_fortran_alloc(bytes, segment, mirrored, sums, quantum, group, stat)
      import
      integer(c_size_t), intent(in) :: bytes
      type(ferry_segment), intent(out) :: segment
      logical, intent(in), optional :: mirrored
      integer, intent(in), optional :: sums, group(:)
      real(c_double), intent(in), optional :: quantum
      integer, intent(out), optional :: stat
    end subroutine
  end interface
#else
  use ferry_core, only: ferry_alloc
#endif
end module
