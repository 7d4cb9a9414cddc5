#!/bin/bash
# Ranks wait in a barrier for one that computes. Meanwhile nodes are paused in turn, each for half of FERRY_EXPEL, and the
# pauses overlap for longer than FERRY_GIVE_UP. No rank may leave the job. With CONTROL=1 they do not overlap.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  dprintf(1, "ready\n");
  while (ferry_rank() == 3 && access("computed", F_OK)) usleep(10000);
  const ferry_status status = ferry_barrier();
  dprintf(1, "rank %d got %s %s\n", ferry_rank(), ferry_status_name(status), status ? ferry_last_error() : "");
  ferry_finalize();
}
END
compile test
FERRY_LEASE=500ms FERRY_EXPEL=5s FERRY_TIMEOUT=2s FERRY_GIVE_UP=20s \
  ferry run --nodes 8 --survive --pid-file pids -- ./test &>log </dev/null &
await 20 "[[ \$(grep -c ready log) == 8 && -e pids ]]" || broken "the job did not start"
mapfile -t groups < <(grep -o '"group": *[0-9]*' pids | grep -o '[0-9]*$')
pause() { kill -STOP -- "-$1" && sleep 2.5 && kill -CONT -- "-$1"; }
for ((i = 0, SECONDS = 0; SECONDS < 26; ++i)); do
  pause "${groups[1 << i % 3]}" &
  if ((CONTROL)); then sleep 3; else sleep 1.3; fi
done
wait $!
touch computed
await 20 "[[ \$(grep -c ' got ' log) == 8 ]]" || broken "the barrier did not end"
! grep -q 'has been expelled' log || broken "a pause took too long"
! grep -q 'got FERRY_ERR_EXPELLED' log || fail "short pauses have failed ranks"
