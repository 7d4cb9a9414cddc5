! What can be trusted about an array that the caller has passed to an ordinary procedure.
!
! By the standard, everything. But gfortran passes a packed copy of atoms%charge, and sometimes a wrong address for a
! section of a pointer to it, or for its transpose. journal/fortran-sections.md has what it does with each kind.
module ferry_arrays
  use, intrinsic :: iso_c_binding, only: c_associated, c_int64_t, c_loc, c_ptr
  implicit none
  private
  public :: count_of, is_callers_own

#ifdef __GFORTRAN__
  ! These are in sections.cpp, since only gfortran's own descriptor has the answers.
  interface
    logical function ferry_fortran_points_to_components(values, element_bytes)
      type(*), intent(in) :: values(..)
      integer, intent(in) :: element_bytes
    end function
    logical function ferry_fortran_looks_packed(values)
      type(*), intent(in) :: values(..)
    end function
  end interface
#endif

contains

  ! Negative if the array must be refused: its size is unknown, or its address may be wrong.
  integer(c_int64_t) function count_of(values, element_bytes)
    type(*), intent(in) :: values(..)
    integer, intent(in) :: element_bytes  ! Of the declared type.
    count_of = size(values, kind=c_int64_t)
#ifdef __GFORTRAN__
    if (ferry_fortran_points_to_components(values, element_bytes)) count_of = -1
#endif
  end function

  ! Whether the elements are sure to outlive the call. Should a later gfortran disguise its copies, none are.
  logical function is_callers_own(values)
    type(*), intent(in) :: values(..)
#ifdef __GFORTRAN__
    type pair
      integer :: first = 0, second = 0
    end type
    type(pair), target :: pairs(2)
    is_callers_own = .not. (ferry_fortran_looks_packed(values) .or. is_disguised_copy(pairs%first, c_loc(pairs)))
#else
    is_callers_own = .true.
#endif
  end function

#ifdef __GFORTRAN__
  logical function is_disguised_copy(values, original)
    integer, intent(in), target :: values(..)
    type(c_ptr), intent(in) :: original
    is_disguised_copy = .not. (c_associated(c_loc(values), original) .or. ferry_fortran_looks_packed(values))
  end function
#endif
end module
