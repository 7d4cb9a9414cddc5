#!/bin/bash
# One of the first ranks rounds the last bit of a C program's state differently. No rank passes the entry point. A newcomer would fail
# alone, as would one in Python whose eigenvector has the other sign. With CONTROL=1 all round alike.
# Cause: the state is constant and has no types, and the program may hold more that it has computed from it.
# In C and Fortran any bit of the state counts. In Python, so do a residual, an eigenvector's sign, and an argument of a
# global array's call. A newcomer then fails alone; if the first ranks differ, all get an error.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
int main(void) {
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  const double energy = ferry_rank() == 2 && !atoi(getenv("CONTROL")) ? 1 + 0x1p-52 : 1;
  dprintf(1, "the entry point gives %s\n", ferry_status_name(ferry_admit(NULL, 0, &energy, sizeof energy)));
  return ferry_finalize();
}
END
compile test
timeout -k 5 100 ferry run --nodes 3 --survive -- ./test &>log </dev/null
grep -q 'the entry point gives' log || broken "no rank gets there"
(($(grep -c 'gives FERRY_OK' log) == 3)) || fail "a last bit keeps ranks from the entry point"
