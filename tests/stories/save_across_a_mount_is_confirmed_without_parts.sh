#!/bin/bash
# A disk holds the save of step 1000, and what a failed attempt has left. The next job saves on the bare mount point,
# and the disk is mounted during its second save. That must not be committed on the disk, where it has no parts, and the
# disk's save must stay. CONTROL=1 mounts the disk before that save.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
mkdir disk scratch
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>
int sync_file_range(int fd, long offset, long bytes, unsigned flags) { /* A save calls it as it writes. */
  while (access("hold", F_OK) == 0) usleep(10000);
  return 0;
}
static void say(const char* what, int step, ferry_status status) {
  if (ferry_rank() == 0) printf("%s step %d: %s;\n", what, step, ferry_status_name(status)), fflush(stdout);
}
/* PATH first|second|third */
int main(int argc, char** argv) {
  const int is_first = !strcmp(argv[2], "first");
  const ferry_saved* saved;
  ferry_segment s;
  if (ferry_init() || ferry_saved_open(argv[1], FERRY_SAVED_OPTIONAL, &saved)) return 2;
  if (saved) {
    say("restores", *(const int*)saved->state, ferry_saved_restore(saved, 0, &s));
  } else if (strcmp(argv[2], "third")) {
    int step = is_first ? 1000 : 1;
    if (ferry_alloc(1 << 20, NULL, &s)) return 2;
    say("saves", step, ferry_save_all(&s, 1, &step, sizeof step, argv[1]));
    if (is_first) setrlimit(RLIMIT_FSIZE, &(struct rlimit){4096, RLIM_INFINITY});
    while (!is_first && access("go", F_OK)) usleep(10000);
    ++step;
    say("saves", step, ferry_save_all(&s, 1, &step, sizeof step, argv[1]));
  }
  return ferry_finalize() != FERRY_OK;
}
END
compile test
run() { timeout -s KILL 80 ferry run --nodes 2 -- ./test "$@" </dev/null; }
echo "the first job $(run disk/checkpoint first)"
run scratch/checkpoint second >log & job=$!
timeout 60 sh -c 'until grep -qs FERRY_OK log; do sleep 0.05; done' || exit 2
if [[ ${CONTROL:-0} != 1 ]]; then
  touch hold go
  await 40 '[ -s scratch/checkpoint/save-2/rank-0 -a -s scratch/checkpoint/save-2/rank-1 ]' || broken "no save began"
fi
mount --bind disk scratch && rm -f hold && touch go && wait $job || exit 2
echo "the second job $(cat log)"
third=$(run scratch/checkpoint third)
echo "the third job $third the disk has $(find disk -type f)"
[[ $third == "restores step 1000: FERRY_OK;" ]]
