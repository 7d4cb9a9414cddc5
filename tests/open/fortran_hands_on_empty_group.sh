#!/bin/bash
# A Fortran procedure hands its optional group on to ferry_alloc. If that is [integer ::], the whole job allocates.
# Cause: gfortran takes it for absent before the call. journal/bugs/fortran_empty_group_is_whole_job.md shows that no library can tell.
# CONTROL=1 passes an empty section of a variable.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
groups=('[integer ::]' 'ranks(:0)')
cat >program.f90 <<END
program empty
  use, intrinsic :: iso_c_binding
  use ferry
  implicit none
  integer :: ranks(1) = 0
  call ferry_init()
  call allocate_for(${groups[CONTROL]})
  call ferry_finalize()
contains
  subroutine allocate_for(group)
    integer, intent(in), optional :: group(:)
    type(ferry_segment) :: s
    integer :: stat
    call ferry_alloc(8_c_size_t, s, group=group, stat=stat)
    print '(a, l2)', 'refused', stat == FERRY_ERR_ARGUMENT
  end subroutine
end program
END
read -ra flags < <(pkg-config --cflags --libs ferry-fortran)
gfortran program.f90 "${flags[@]}" -o program || broken "it does not compile"
timeout 60 ./program >log 2>&1 || broken "the program did not finish"
grep -q 'refused T' log || fail "the empty group stands for the whole job"
