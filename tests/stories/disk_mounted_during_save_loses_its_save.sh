#!/bin/bash
# A disk holds the save of step 1000. The next job starts before it is mounted, and begins to save on the bare mount
# point, under the same number. The disk is mounted in the middle of that. The save must fail, and leave the disk's save
# whole. CONTROL=1 mounts the disk before the save.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
mkdir disk scratch
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
/* Once there is a file `hold`, a save waits with its first bytes written until the disk is mounted. */
int sync_file_range(int fd, long offset, long bytes, unsigned flags) {
  while (access("hold", F_OK) == 0) usleep(10000);
  return 0;
}
/* PATH STEPS MIB [FILE]: goes on from the save if there is one, works until FILE exists, and saves. */
int main(int argc, char** argv) {
  const ferry_saved* saved;
  ferry_segment s;
  if (ferry_init() || ferry_saved_open(argv[1], FERRY_SAVED_OPTIONAL, &saved)) return 2;
  if (ferry_alloc(atol(argv[3]) << 20, NULL, &s)) return 2;
  int step = saved ? *(const int*)saved->state : 0;
  if (ferry_rank() == 0) printf("starts at step %d\n", step), fflush(stdout);
  while (argc > 4 && access(argv[4], F_OK)) usleep(10000);
  if (atoi(argv[2])) {
    step += atoi(argv[2]);
    const ferry_status status = ferry_save_all(&s, 1, &step, sizeof step, argv[1]);
    if (ferry_rank() == 0) printf("saves step %d: %s\n", step, ferry_status_name(status));
  }
  return ferry_finalize() != FERRY_OK;
}
END
compile test
run() { timeout -s KILL 60 ferry run --nodes 2 -- ./test "$@" </dev/null; }
echo "the first job $(run disk/checkpoint 1000 1)"
run scratch/checkpoint 1 1 go >log & job=$!
timeout 40 sh -c 'until grep -qs starts log; do sleep 0.05; done' || exit 2
if [[ ${CONTROL:-0} != 1 ]]; then
  touch hold go
  await 40 '[ -s scratch/checkpoint/save-1/rank-0 ]' || broken "the save did not begin"
fi
mount --bind disk scratch && rm -f hold && touch go && wait $job || exit 2
echo "the second job $(cat log)"
grep -q FERRY_ERR_DISK log || exit 2
third=$(run scratch/checkpoint 0 1)
echo "the third job $third; the disk has $(find disk -type f)"
[[ $third == "starts at step 1000" ]]
