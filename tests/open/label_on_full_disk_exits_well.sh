#!/bin/bash
# With --label, a job whose output goes to a full disk exits with 0, though its lines are lost. Without, the program gets the error.
# Cause: the launcher reports lines that it cannot write, and leaves its status alone. With CONTROL=1 there is no label.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >answer.c <<'END'
#include <ferry.h>
#include <stdio.h>
int main(void) { return ferry_init() || ferry_finalize() || puts("the answer") < 0 || fflush(stdout) ? 3 : 0; }
END
compile answer
label=(--label)
((!CONTROL)) || label=()
! timeout -s KILL 120 ferry run --nodes 1 "${label[@]}" -- ./answer >/dev/full 2>log </dev/null ||
  fail "the answer is lost, and the status is 0"
