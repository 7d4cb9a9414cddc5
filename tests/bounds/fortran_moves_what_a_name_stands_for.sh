#!/bin/bash
# With gfortran 12, an associate name for a dummy pointer to components stands for the wrong elements, in plain Fortran
# too. A put moves just those that the program itself reads through the name, or is refused. The pointer is refused or
# right, and the components themselves are right. All that holds for a compiler without the fault too.
set -euo pipefail
pkg-config --exists ferry-fortran || exit 77
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
cd "$dir"
cat >test.f90 <<'END'
module work
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use ferry
  type(ferry_address) :: there
contains
  subroutine expect(stat, values, what)
    integer, intent(in) :: stat
    real(real64), intent(in) :: values(2)
    character(*), intent(in) :: what
    real(real64) :: found(2)
    call ferry_get(found, there)
    print '(2a, i0, a, 2f5.1)', what, ': stat ', stat, ', stored', found
    if (stat /= FERRY_OK .and. stat /= FERRY_ERR_ARGUMENT) error stop 'that status is wrong'
    if (any(found /= merge(values, 0d0, stat == FERRY_OK))) error stop 'those elements are wrong'
    call ferry_fill(there, 2_int64, 0d0)
  end subroutine
  subroutine send(p)
    real(real64), pointer, intent(in) :: p(:)
    integer :: stat
    associate (q => p(2:3))
      call ferry_put(there, q, stat=stat)
      call expect(stat, [q(1), q(2)], 'the name')
    end associate
    call ferry_put(there, p(2:3), stat=stat)
    call expect(stat, [2d0, 3d0], 'the pointer')
  end subroutine
end module
program test
  use work
  type atom
    real(real64) :: mass = -1, charge = 0, place(3) = [-2, -3, -4]
  end type
  type(atom), target :: atoms(4)
  real(real64), pointer :: p(:)
  type(ferry_segment) :: s
  call ferry_init()
  call ferry_alloc(16_int64, s)
  there = ferry_at(s, 0)
  atoms%charge = [1, 2, 3, 4]
  p => atoms%charge
  call send(p)
  call ferry_put(there, atoms(2:3)%charge)
  call expect(FERRY_OK, [2d0, 3d0], 'the components')
  call ferry_put(there, atoms(1)%place(1:2))  ! It arrives with the same descriptor as the name.
  call expect(FERRY_OK, [-2d0, -3d0], 'the twin of the name')
  call ferry_finalize()
end program
END
read -ra flags < <(pkg-config --cflags --libs ferry-fortran)
gfortran test.f90 "${flags[@]}" -o test
timeout -s KILL 60 ./test
