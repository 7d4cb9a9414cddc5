#!/bin/bash
# A rank opens 32 MiB of its own part for writing, with too little room for ferry to take a copy. It stores 777 in a word and dies
# in the access. The store stays if it has added to that word, or if there is no mirror. With CONTROL=1 it opens 1 MiB.
# Cause: a store in place is undone from the mirror. See journal/bugs/atomic_keeps_dead_ranks_store.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t *mine, word = 1;
  if (ferry_init() || ferry_alloc(ferry_rank() ? 32 << 20 : 0, NULL, &s)) return 2;
  const ferry_address at = {s, 1, 0};
  if (ferry_rank() == 1) {
    if (ferry_access_begin(at, (atoi(getenv("CONTROL")) ? 1 : 32) << 20, FERRY_WRITE, (void**)&mine)) return 2;
    *mine = 777;
    if (atoi(argv[1]) == 2 && (ferry_accumulate(at, &word, 8, FERRY_INT64, NULL, NULL) || ferry_fence())) return 2;
    raise(SIGKILL);
  }
  while (!ferry_rank_failed(1)) ferry_barrier();
  if (ferry_get(&word, at, 8, NULL)) return 2;
  dprintf(1, "on %s node(s) the word is %ld\n", argv[1], (long)word);
  ferry_finalize();
}
END
compile test
in_control_group $((1 << 30)) >/dev/null
echo $((728 << 20)) | tee /sys/fs/cgroup/memory.current >/sys/fs/cgroup/memory/memory.usage_in_bytes
for nodes in 1 2; do
  timeout -s KILL 100 ferry run --nodes $nodes --ranks-per-node $((2 / nodes)) --survive -- ./test $nodes &>>log </dev/null
  grep -q "^on $nodes " log || broken "the job gave no result"
done
! grep -q 'the word is 77' log || fail "a dead rank's store has stayed"
