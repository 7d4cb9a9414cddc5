#!/bin/bash
# C, Fortran and Python declare inputs by calls, which add to FERRY_INPUTS. Bad calls give errors.
source "$(dirname "$0")/../support/declared_inputs.sh"
in_own_namespaces "$@"
find_python
cat >declares.c <<END
#include <assert.h>
#define main steps
#include "${support:?}/steps.c"
#undef main
int main(void) {
  const char* paths[] = {"a", "my input", "", NULL};
  assert(ferry_declare_inputs(NULL, 1) == FERRY_ERR_ARGUMENT && ferry_declare_inputs(paths, -1) == FERRY_ERR_ARGUMENT);
  assert(ferry_declare_inputs(paths, 3) == FERRY_ERR_ARGUMENT && ferry_declare_inputs(paths + 3, 1) == FERRY_ERR_ARGUMENT);
  check(ferry_declare_inputs(paths, 2));
  steps();
  assert(ferry_declare_inputs(paths, 2) == FERRY_OK && ferry_declare_inputs((const char*[]){"late"}, 1) == FERRY_ERR_STATE);
}
END
compile declares
cat >declares.py <<'END'
import os, pathlib, time, ferry
ferry.declare_inputs(b"a", [pathlib.Path("my input")])
with ferry.session():
    ferry.catch_up()
    for task in ferry.tasks(10000, outputs=[], admit={}):
        if not globals().get("has_entered"):
            has_entered = os.write(1, b"entered\n")
        time.sleep(0 if os.path.exists("stop") else 0.1)
END
cat >declares.f90 <<'END'
use ferry
use iso_fortran_env, only: int8
type(ferry_saved) :: saved
type(ferry_segment) :: none(0)
logical :: found, failed, stops, has_entered
integer :: votes(1), stat
call ferry_declare_inputs([character(20) :: 'a', 'my input'])
call ferry_init()
call ferry_catch_up(saved, found)
has_entered = .false.
do
  call ferry_admit(none, [0_int8], failed)
  if (.not. has_entered) print '(a)', 'entered'
  flush (6)
  has_entered = .true.
  inquire (file='stop', exist=stops)
  votes = merge(1, 0, stops)
  call ferry_allreduce(votes, FERRY_MAX, stat=stat)
  if (votes(1) == 1) exit
  call sleep(1)
end do
call ferry_finalize(stat)
end
END
programs=(./declares "$python declares.py")
if pkg-config ferry-fortran; then
  read -ra flags < <(pkg-config --cflags --libs ferry-fortran)
  gfortran declares.f90 "${flags[@]}" -o fortran || broken "declares.f90 does not compile"
  programs+=(./fortran)
fi

touch a b 'my input'
for words in "${programs[@]}"; do
  read -ra program <<<"$words"
  FERRY_INPUTS='' newcomer_says entered :
  FERRY_INPUTS='' newcomer_says 'another version of .*/my input' "echo 9 >>'my input'"
done
program=(./declares)
FERRY_INPUTS=b newcomer_says 'another version of .*/b' 'echo 9 >b'
