#!/bin/bash
# A Fortran procedure hands its optional group on to ferry_alloc. An empty one never stands for the whole job.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >program.f90 <<'END'
program empty
  use, intrinsic :: iso_c_binding
  use ferry
  implicit none
  integer :: ranks(1) = 0
  call ferry_init()
  call allocate_for(FERRY_OK, ranks)
  call allocate_for(FERRY_ERR_ARGUMENT, [integer ::])
  call allocate_for(FERRY_ERR_ARGUMENT, ranks(:0))
  call allocate_for(FERRY_ERR_ARGUMENT)
  call ferry_finalize()
contains
  subroutine allocate_for(expected, group)
    integer, intent(in) :: expected
    integer, intent(in), optional :: group(:)
    type(ferry_segment) :: s
    integer :: stat
    call ferry_alloc(8_c_size_t, s, group=group, stat=stat)
    if (stat /= expected) error stop 'another status'
  end subroutine
end program
END
read -ra flags < <(pkg-config --cflags --libs ferry-fortran)
for level in -O0 -O2; do
  gfortran $level program.f90 "${flags[@]}" -o program || broken "it does not compile"
  timeout 60 ./program >log 2>&1 || fail "at $level, an empty group stands for the whole job, or a sound one is refused"
done
