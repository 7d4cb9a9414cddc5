#!/bin/bash
# A backup that was taken during a save and again after it has ferry-1.begun beside ferry-1.saved. A job goes on from
# it, and finds the disk full. The failed save must leave the old one whole. CONTROL=1 has only the second backup.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >count.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
/* PATH STEPS [FILE]: goes on from the save if there is one, works until FILE exists, and saves. */
int main(int argc, char** argv) {
  ferry_segment s;
  const ferry_saved* saved;
  int64_t step = 0;
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (ferry_init()) return 2;
  if (ferry_saved_open(argv[1], FERRY_SAVED_OPTIONAL, &saved) ||
      (saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(8, NULL, &s)))
    return puts(ferry_last_error()), ferry_finalize() != FERRY_OK;
  ferry_saved_close(saved);
  const ferry_address mine = {s, ferry_rank(), 0};
  if (ferry_get(&step, mine, 8, NULL)) return 2;
  if (ferry_rank() == 0) printf("found step %d\n", (int)step);
  while (argc > 3 && access(argv[3], F_OK)) usleep(10000);
  if (atoi(argv[2])) {
    step += atoi(argv[2]);
    if (ferry_put(mine, &step, 8, NULL)) return 2;
    const ferry_status status = ferry_save(s, argv[1]);
    if (ferry_rank() == 0) printf("save of step %d: %s\n", (int)step, status ? ferry_last_error() : "done");
  }
  return ferry_finalize() != FERRY_OK;
}
END
compile count
run() { timeout -s KILL 60 ferry run --nodes 2 -- ./count "$@" &>>log </dev/null; }
mkdir disk && mount -t tmpfs -o nr_inodes=30 none disk || broken "there is no small disk"

run disk/checkpoint 1000 || broken "the first job failed"
((CONTROL)) || touch disk/checkpoint/save-1/ferry-1.begun

for i in {1..30}; do touch "disk/other-$i" 2>/dev/null; done
run disk/checkpoint 1 && grep -q 'found step 1000' log && grep -q 'No space left' log || broken "the disk was not full"
rm disk/other-*
run disk/checkpoint 0
[[ $(tail -n 1 log) == 'found step 1000' ]] || fail "the failed save has destroyed the old one: $(echo disk/checkpoint/*/*)"
