#!/bin/bash
# Each rank that gets the only task gives it back, and calls _exit, which like abort runs no handler. Those runs count as no deaths,
# so all three ranks end in turn, and the job's memory with them.
# With CONTROL=1 they exit without giving it back, and the last rank is spared.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile gives_back
timeout -s INT -k 5 200 ferry run --nodes 3 --survive -- ./gives_back _exit &>log </dev/null
grep -q '^the bad task runs' log || broken "the task was not run"
grep -q '^the end gave' log || fail "one task has ended all three ranks"
