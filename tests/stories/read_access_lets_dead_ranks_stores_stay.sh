#!/bin/bash
# A rank has 32 MiB of another node open for reading. It opens 1 MiB of its own for writing, with 200 MiB to spare, stores
# 777 in a word, adds 1 to it, and dies. The store must die with it. With CONTROL=1 the read access is ended first.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
int main(void) {
  ferry_segment s;
  int64_t *theirs, *mine, word = 1;
  if (ferry_init() || ferry_alloc(ferry_rank() ? 1 << 20 : 32 << 20, NULL, &s)) return 2;
  const ferry_address at = {s, 1, 0};
  if (ferry_rank() == 1) {
    if (ferry_access_begin((ferry_address){s, 0, 0}, 32 << 20, FERRY_READ, (void**)&theirs)) return 2;
    if (atoi(getenv("CONTROL"))) ferry_access_end(theirs);
    if (ferry_access_begin(at, 1 << 20, FERRY_WRITE, (void**)&mine)) return 2;
    *mine = 777;
    if (ferry_accumulate(at, &word, 8, FERRY_INT64, NULL, NULL) || ferry_fence()) return 2;
    raise(SIGKILL);
  }
  if (ferry_barrier() != FERRY_ERR_RANKS_FAILED || ferry_get(&word, at, 8, NULL)) return 2;
  dprintf(1, "the word is %ld\n", word);
  ferry_finalize();
}
END
compile test
in_control_group $((1 << 30)) >/dev/null
echo $((728 << 20)) | tee /sys/fs/cgroup/memory.current >/sys/fs/cgroup/memory/memory.usage_in_bytes
timeout -s KILL 50 ferry run --nodes 2 --survive -- ./test &>log </dev/null || broken "the job failed"
grep -qx 'the word is 1' log || fail "a dead rank's store has stayed"
