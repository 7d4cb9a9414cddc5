! ferry_alloc. To gfortran's present(), the group [integer ::] is absent, and would so stand for the whole job.
! So here the group is not optional, and a call that names one goes by way of sections.cpp, which sees the raw argument.
module ferry_allocation
#ifdef __GFORTRAN__
  use, intrinsic :: iso_c_binding, only: c_double, c_size_t
  use ferry_core, only: ferry_segment, core_alloc => ferry_alloc
  implicit none
  private
  public :: ferry_alloc

  interface ferry_alloc
    module procedure alloc_of_all
    subroutine ferry_fortran_alloc(bytes, segment, mirrored, sums, quantum, group, stat)
      import
      integer(c_size_t), intent(in) :: bytes
      type(ferry_segment), intent(out) :: segment
      logical, intent(in), optional :: mirrored
      integer, intent(in), optional :: sums
      real(c_double), intent(in), optional :: quantum
      integer, intent(in) :: group(:)
      integer, intent(out), optional :: stat
    end subroutine
  end interface

contains

  subroutine alloc_of_all(bytes, segment, mirrored, sums, quantum, stat)
    integer(c_size_t), intent(in) :: bytes
    type(ferry_segment), intent(out) :: segment
    logical, intent(in), optional :: mirrored
    integer, intent(in), optional :: sums
    real(c_double), intent(in), optional :: quantum
    integer, intent(out), optional :: stat
    call core_alloc(bytes, segment, mirrored, sums, quantum, stat=stat)
  end subroutine
#else
  use ferry_core, only: ferry_alloc
#endif
end module
