#!/bin/bash
# A job resumes from a save on a bare mount point, and the disk is then mounted. Its folder has the same inode number as
# the one that it hides. The job must not replace the disk's save.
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
mkdir root disk && mount -t tmpfs none root && mount -t tmpfs none disk && mkdir root/scratch disk/lost+found ||
  broken "there are no disks"
((CONTROL)) && mkdir disk/other
run disk/run 1000 && run root/scratch/run 1 || broken "the first jobs failed"
((CONTROL)) || [[ $(stat -c %i disk/run) == $(stat -c %i root/scratch/run) ]] || broken "the inode numbers differ"

run root/scratch/run 1 mounted &
await 40 'grep -qx "found step 1" log' && mount --bind disk root/scratch && touch mounted && wait $! || broken "no late mount"
run root/scratch/run 0
[[ $(tail -n 1 log) == 'found step 1000' ]] || fail "the disk's save has been replaced by a job that never saw it"
