! The collectives on arrays of ELEMENT. Each inclusion adds to every generic name.
  use, intrinsic :: iso_c_binding
  use ferry_arrays
  implicit none
  private
  public :: ferry_allreduce, ferry_broadcast, ferry_allgather

  ELEMENT, parameter :: sample = 0
  integer, parameter :: element_bytes = storage_size(sample)/8

  ! These are in collective_sections.cpp. `members` is negative for the whole job.
  interface
    subroutine c_allreduce(group, members, values, elements, reduction, stat) &
        bind(c, name='ferry_fortran_allreduce_'//TYPE_NAME)
      import
      integer(c_int), intent(in) :: group(*)
      integer(c_int), value :: members, reduction
      ELEMENT, intent(inout) :: values(..)
      integer(c_int64_t), value :: elements
      integer(c_int), intent(out), optional :: stat
    end subroutine
    subroutine c_broadcast(group, members, values, elements, root, stat) &
        bind(c, name='ferry_fortran_broadcast_'//TYPE_NAME)
      import
      integer(c_int), intent(in) :: group(*)
      integer(c_int), value :: members, root
      ELEMENT, intent(inout) :: values(..)
      integer(c_int64_t), value :: elements
      integer(c_int), intent(out), optional :: stat
    end subroutine
    subroutine c_allgather(group, members, mine, my_elements, all, elements, stat) &
        bind(c, name='ferry_fortran_allgather_'//TYPE_NAME)
      import
      integer(c_int), intent(in) :: group(*)
      integer(c_int), value :: members
      ELEMENT, intent(in) :: mine(..)
      ELEMENT, intent(inout) :: all(..)
      integer(c_int64_t), value :: my_elements, elements
      integer(c_int), intent(out), optional :: stat
    end subroutine
  end interface

  ! `group` is not optional, since gfortran would take an empty one for none, and so for the whole job.
  interface ferry_allreduce
    module procedure allreduce_of_all, allreduce_of_group
  end interface
  interface ferry_broadcast
    module procedure broadcast_of_all, broadcast_of_group
  end interface
  interface ferry_allgather
    module procedure allgather_of_all, allgather_of_group
  end interface

contains

  subroutine allreduce_of_all(values, reduction, stat)
    ELEMENT, intent(inout) :: values(..)
    integer, intent(in) :: reduction
    integer, intent(out), optional :: stat
    call c_allreduce([0], -1, values, count_of(values, element_bytes), reduction, stat)
  end subroutine

  subroutine allreduce_of_group(values, reduction, group, stat)
    ELEMENT, intent(inout) :: values(..)
    integer, intent(in) :: reduction, group(:)
    integer, intent(out), optional :: stat
    call c_allreduce(group, size(group), values, count_of(values, element_bytes), reduction, stat)
  end subroutine

  subroutine broadcast_of_all(values, root, stat)
    ELEMENT, intent(inout) :: values(..)
    integer, intent(in) :: root
    integer, intent(out), optional :: stat
    call c_broadcast([0], -1, values, count_of(values, element_bytes), root, stat)
  end subroutine

  subroutine broadcast_of_group(values, root, group, stat)
    ELEMENT, intent(inout) :: values(..)
    integer, intent(in) :: root, group(:)
    integer, intent(out), optional :: stat
    call c_broadcast(group, size(group), values, count_of(values, element_bytes), root, stat)
  end subroutine

  ! `all` has any shape, and as many elements as `mine` for each rank.
  subroutine allgather_of_all(mine, all, stat)
    ELEMENT, intent(in) :: mine(..)
    ELEMENT, intent(inout) :: all(..)
    integer, intent(out), optional :: stat
    call c_allgather([0], -1, mine, count_of(mine, element_bytes), all, count_of(all, element_bytes), stat)
  end subroutine

  subroutine allgather_of_group(mine, all, group, stat)
    ELEMENT, intent(in) :: mine(..)
    ELEMENT, intent(inout) :: all(..)
    integer, intent(in) :: group(:)
    integer, intent(out), optional :: stat
    call c_allgather(group, size(group), mine, count_of(mine, element_bytes), all, count_of(all, element_bytes), stat)
  end subroutine
#undef ELEMENT
#undef TYPE_NAME
