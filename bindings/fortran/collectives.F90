! Barriers, reductions, broadcasts and allgathers: among all ranks, or those in `group`.

module ferry_collectives_of_int32
#define ELEMENT integer(c_int32_t)
#define TYPE_NAME 'int32'
#include "collectives.inc"
end module

module ferry_collectives_of_int64
#define ELEMENT integer(c_int64_t)
#define TYPE_NAME 'int64'
#include "collectives.inc"
end module

module ferry_collectives_of_float
#define ELEMENT real(c_float)
#define TYPE_NAME 'float'
#include "collectives.inc"
end module

module ferry_collectives_of_double
#define ELEMENT real(c_double)
#define TYPE_NAME 'double'
#include "collectives.inc"
end module

module ferry_collectives_of_complex_float
#define ELEMENT complex(c_float_complex)
#define TYPE_NAME 'complex_float'
#include "collectives.inc"
end module

module ferry_collectives_of_complex_double
#define ELEMENT complex(c_double_complex)
#define TYPE_NAME 'complex_double'
#include "collectives.inc"
end module

module ferry_collectives
  use ferry_core
  use ferry_collectives_of_int32
  use ferry_collectives_of_int64
  use ferry_collectives_of_float
  use ferry_collectives_of_double
  use ferry_collectives_of_complex_float
  use ferry_collectives_of_complex_double
  implicit none
  private
  public :: ferry_barrier, ferry_allreduce, ferry_broadcast, ferry_allgather

  interface
    integer(c_int) function c_barrier_group(ranks, members) bind(c, name='ferry_barrier_group')
      import
      integer(c_int), intent(in) :: ranks(*)
      integer(c_int), value :: members
    end function
  end interface

  interface ferry_barrier
    module procedure barrier_of_all, barrier_of_group
  end interface

contains

  subroutine barrier_of_all(stat)
    integer, intent(out), optional :: stat
    call report(c_barrier(), stat)
  end subroutine

  subroutine barrier_of_group(group, stat)
    integer, intent(in) :: group(:)
    integer, intent(out), optional :: stat
    call report(c_barrier_group(group, size(group)), stat)
  end subroutine
end module
