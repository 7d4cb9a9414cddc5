#!/bin/bash
# Only FERRY_TIMEOUT is set. Node 2 crashes while etcd is away for 25 s. Its launcher has read the ranks' clean last words, and must
# stay until the log has them, or a sound pool fails. With CONTROL=1 etcd stays.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
cat >loop.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_address sum = {0};
  ferry_tasks pool;
  int64_t task, one = 1;
  if (ferry_init() || ferry_alloc(8, NULL, &sum.segment) || ferry_tasks_begin(4, &sum.segment, 1, &pool)) return 2;
  while (ferry_rank() != 2 && access("dead", F_OK)) usleep(1000);
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    ferry_accumulate(sum, &one, 8, FERRY_INT64, NULL, NULL);
    if (ferry_rank() == 2) dprintf(1, "ready beside %d\n", getpgrp()), pause();
  }
  if (ferry_tasks_end(pool) == FERRY_ERR_TASK) dprintf(1, "the end says: %s\n", ferry_last_error());
  else if (ferry_get(&one, sum, 8, NULL) == FERRY_OK) dprintf(1, "the end says: the sum is %d\n", (int)one);
  ferry_finalize();
}
END
compile loop
machines 3
start_etcd data
export FERRY_TIMEOUT=60s
for m in 0 1 2; do
  ip netns exec "m$m" ferry run --job job --machine "$m" --machines 3 "${store[@]}" --interface eth0 --survive -- ./loop &>"log$m" </dev/null &
  disown
done
says 90 2 '^ready' || broken "the job has not begun"
((CONTROL)) || kill_etcd
kill -KILL -- "-$(sed -n 's/^ready beside //p' log2)"
sleep 25
((CONTROL)) || start_etcd data
touch dead
says 90 0 '^the end says' || broken "the pool has not ended"
grep -q 'the sum is 4' log0 || fail "a crash during an outage of the log has failed a sound pool"
