#!/bin/bash
# With 200 MiB to spare, a rank opens 120 MiB of its own part for writing. That is refused, with advice. It then opens 80 MiB, stores
# 777 in a word, adds 1 to it, and dies in the access. Only the sum stays, with a mirror or without. CONTROL=1 opens only 1 MiB.
# A rank of another node then opens all 120 MiB, as it always could.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
static int show_use(int mib) {
  char command[200];
  sprintf(command, "cd /sys/fs/cgroup && echo %d | tee a >b && mv a memory.current && mv b memory/memory.usage_in_bytes", mib << 20);
  return system(command);
}
int main(void) {
  const int control = atoi(getenv("CONTROL"));
  ferry_segment s;
  int64_t *mine, word = 1;
  if (ferry_init() || ferry_alloc(ferry_rank() ? 120 << 20 : 0, NULL, &s)) return 2;
  const ferry_address at = {s, 1, 0};
  if (ferry_rank() == 1) {
    if (show_use(728)) return 2;
    const ferry_status status = control ? FERRY_OK : ferry_access_begin(at, 120 << 20, FERRY_WRITE, (void**)&mine);
    if (status) dprintf(1, "%s: %s\n", ferry_status_name(status), ferry_last_error());
    if ((status || control) && ferry_access_begin(at, (control ? 1 : 80) << 20, FERRY_WRITE, (void**)&mine)) return 2;
    *mine = 777;
    if (ferry_accumulate(at, &word, 8, FERRY_INT64, NULL, NULL) || ferry_fence()) return 2;
    raise(SIGKILL);
  }
  while (!ferry_rank_failed(1)) ferry_barrier();
  if (ferry_get(&word, at, 8, NULL)) return 2;
  dprintf(1, "the word is %ld\n", (long)word);
  if (atoi(getenv("NODES")) == 2)
    dprintf(1, "from afar: %s\n", ferry_status_name(ferry_access_begin(at, 120 << 20, FERRY_WRITE, (void**)&mine) ?: ferry_access_end(mine)));
  ferry_finalize();
}
END
compile test
in_control_group $((1 << 30)) >/dev/null
for nodes in 1 2; do
  echo 0 | tee /sys/fs/cgroup/memory.current >/sys/fs/cgroup/memory/memory.usage_in_bytes
  NODES=$nodes timeout -s KILL 100 ferry run --nodes $nodes --ranks-per-node $((2 / nodes)) --survive -- ./test &>log </dev/null
  grep -q '^the word is' log || broken "the job gave no result"
  grep -qx 'the word is 1' log || fail "on $nodes node(s), a dead rank's store has stayed"
  ((CONTROL)) || grep -q '^FERRY_ERR_NO_MEMORY: .*open less at a time' log || fail "the large access was not refused with advice"
done
grep -qx 'from afar: FERRY_OK' log || fail "an access to another node's memory was refused though it fits"
