#!/bin/bash
# A job looks for its save before the disk is mounted, and the look fails: the path is a link that leads nowhere, or the
# bare mount point has mode 000. The program starts afresh, and the disk is mounted. Its save must not replace the one
# that it never saw. CONTROL=1 has a plain mount point.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
/* PATH STEPS [FILE]: goes on from the save if there is one, works until FILE exists, and saves. */
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t step = 0;
  if (ferry_init()) return 2;
  const ferry_status found = ferry_restore(argv[1], &s);
  if (found && (found != FERRY_ERR_DISK || ferry_alloc(8, NULL, &s))) return 2;
  const ferry_address mine = {s, ferry_rank(), 0};
  if (ferry_get(&step, mine, 8, NULL)) return 2;
  if (ferry_rank() == 0) printf("restore: %s, step %d\n", ferry_status_name(found), (int)step), fflush(stdout);
  while (argc > 3 && access(argv[3], F_OK)) usleep(10000);
  if (atoi(argv[2])) {
    step += atoi(argv[2]);
    if (ferry_put(mine, &step, 8, NULL)) return 2;
    const ferry_status saved = ferry_save(s, argv[1]);
    if (ferry_rank() == 0) printf("save of step %d: %s\n", (int)step, ferry_status_name(saved));
  }
  return ferry_finalize() != FERRY_OK;
}
END
compile test
# Without root's right to ignore modes.
run() { timeout -s KILL 40 setpriv --bounding-set -dac_override,-dac_read_search ferry run --nodes 2 -- ./test "$@" </dev/null; }
bad=0
for way in link mode; do
  rm -rf disk scratch checkpoint mounted log && mkdir -p disk/run scratch || exit 2
  run disk/run 1000 >/dev/null || exit 2
  path=scratch/run
  if [[ ${CONTROL:-0} != 1 ]]; then
    if [[ $way == link ]]; then ln -s "$PWD/scratch/run" checkpoint && path=checkpoint; else chmod 000 scratch; fi
  fi
  run $path 1 mounted >log & job=$!
  timeout 30 sh -c 'until grep -qs restore log; do sleep 0.05; done' && mount --bind disk scratch && touch mounted || exit 2
  wait $job || exit 2
  left=$(run $path 0) && umount scratch || exit 2
  echo "$way: $(paste -sd';' log); the next job's $left"
  [[ $left == *"step 1000" ]] || bad=1
done
exit $bad
