#!/bin/bash
# With gfortran 12, a put of transpose(cells%charge) sends the wrong elements with stat 0, if `cells` is a polymorphic dummy
# argument of an extended type, and its declared type has no other component. Breaks ferry.f90: "Any section will do".
# Cause: the compiler passes the descriptor of an ordinary transposed matrix, so the module cannot tell.
# With the argument `control`, parentheses make a copy.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.f90 <<'END'
module work
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use ferry
  type cell
    real(real64) :: charge = 0
  end type
  type, extends(cell) :: heavy_cell
    real(real64) :: mass = -1
  end type
contains
  subroutine send(cells, there, stat)
    class(cell), intent(in) :: cells(:, :)
    type(ferry_address), intent(in) :: there
    integer, intent(out) :: stat
    if (command_argument_count() > 0) then
      call ferry_put(there, (transpose(cells%charge)), stat=stat)
    else
      call ferry_put(there, transpose(cells%charge), stat=stat)
    end if
  end subroutine
end module
program test
  use work
  type(heavy_cell) :: cells(2, 3)
  real(real64) :: sent(6)
  type(ferry_segment) :: s
  integer :: stat
  call ferry_init()
  call ferry_alloc(48_int64, s)
  cells%charge = reshape([1, 2, 3, 4, 5, 6], [2, 3])
  call send(cells, ferry_at(s, 0), stat)
  call ferry_get(sent, ferry_at(s, 0))
  call ferry_finalize()
  print '(i1,a,i0,a,6i3)', merge(1, 0, stat == 0 .and. any(sent /= [1, 3, 5, 2, 4, 6])), &
    ' a put of 1 3 5 2 4 6 gave stat ', stat, ' and stored', nint(sent)
end program
END
gfortran test.f90 $(pkg-config --cflags --libs ferry-fortran) -o test || exit 2
read -r code text < <(timeout -s KILL 30 ./test "$@") || exit 2
[ "$code" = 1 ] && echo "DEFECT: $text" || echo "$text"
exit "$code"
