#!/bin/bash
# A job's wrapper brings its program up to date, as `make` does, and then runs it. Though an older build was there, a killed rank
# must be started again. But it must not be if yet another build came while the first ranks were on their way to the entry point.
# With CONTROL=1 there is no older build.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps

kill_a_rank() {
  says entered || broken "the job does not start"
  await 30 'grep -qs ranks pids' || broken "the ranks are not listed"
  kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
  says 'another version of\|has joined the job' || broken "the death goes unnoticed"
}

((CONTROL)) || { cp /bin/true built && touch -d yesterday built; }
echo 'flock lock cp -u steps built && exec ./built' >run.sh
SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- bash run.sh &>log </dev/null &
kill_a_rank
! grep -q "another version of" log || fail "a newcomer with the job's own program is refused"
touch stop
wait

cat >slow.c <<END
#define main steps
#include "${support:?}/steps.c"
#undef main
int main(void) {
  dprintf(1, "runs\n");
  while (access("go", F_OK)) usleep(10000);
  steps();
}
END
compile slow
rm -f stop pids
: >log
SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- ./slow &>log </dev/null &
# shellcheck disable=SC2016
await 60 '(($(grep -c ^runs log) == 3))' || broken "the ranks do not run"
cp steps next && mv next slow && touch go
kill_a_rank
grep -q "another version of" log || fail "a build that no rank runs passes for the job's"
