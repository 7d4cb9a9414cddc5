#!/bin/bash
# A Fortran transfer of an expression without elements, such as 2*a(1:0), gives FERRY_ERR_ARGUMENT.
# Cause: gfortran passes it with the very descriptor of a(0:*), an array of assumed size, which must not pass for empty.
# Fix: one procedure for each rank of array might do; journal/bugs/fortran_refuses_empty_expression.md has its price.
# CONTROL=1 gives the expressions one element.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >program.f90 <<END
program empty
  use, intrinsic :: iso_c_binding
  use ferry
  implicit none
  type(ferry_segment) :: s
  real(c_double) :: a(3) = [1, 2, 3]
  integer :: ranks(3) = 0, stat(3), n
  integer(c_size_t) :: offsets(3) = [0, 8, 16]
  call ferry_init()
  call ferry_alloc(24_c_size_t, s)
  n = ferry_rank() + ${CONTROL:-0}
  call ferry_accumulate(ferry_at(s, 0), a(1:n))
  call ferry_accumulate(ferry_at(s, 0), 2*a(1:n), stat=stat(1))
  call ferry_put(ferry_at(s, 0), pack(a, a <= n), stat=stat(2))
  call ferry_scatter(s, pack(ranks, a <= n), pack(offsets, a <= n), pack(a, a <= n), stat=stat(3))
  print '(a, 3i2)', 'statuses', stat
  call ferry_finalize()
end program
END
read -ra flags < <(pkg-config --cflags --libs ferry-fortran)
gfortran program.f90 "${flags[@]}" \
  -Wl,-rpath,"$(pkg-config --variable=libdir ferry)" -o program || exit 2
got=$(timeout 60 ./program | grep statuses) || { echo "the program did not finish"; exit 2; }
[[ $got == "statuses 0 0 0" ]] && { echo "right: all three calls were accepted"; exit 0; }
echo "wrong: an accumulate, a put and a scatter of empty expressions gave the $got"
exit 1
