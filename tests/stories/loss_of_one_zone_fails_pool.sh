#!/bin/bash
# Three machines have a node and two ranks each. Two are in zone a, which crashes at one blow, amid sound tasks. The third finishes the pool.
# With CONTROL=1 zone b crashes.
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
  if (ferry_init() || ferry_alloc(8, NULL, &sum.segment) || ferry_tasks_begin(50, &sum.segment, 1, &pool)) return 2;
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    ferry_accumulate(sum, &one, 8, FERRY_INT64, NULL, NULL);
    if (access("dead", F_OK)) dprintf(1, "ready\n");
    while (access("dead", F_OK)) usleep(1000);
  }
  if (ferry_tasks_end(pool) > FERRY_ERR_RANKS_FAILED) dprintf(1, "the end says: %s\n", ferry_last_error());
  else if (ferry_get(&one, sum, 8, NULL) == FERRY_OK) dprintf(1, "the end says: the sum is %d\n", (int)one);
  ferry_finalize();
}
END
compile loop
machines 3
start_etcd data
zones=(a a b)
for m in 0 1 2; do
  ip netns exec "m$m" ferry run --job job --machine "$m" --machines 3 --ranks-per-node 2 --zone "${zones[m]}" "${store[@]}" \
    --interface eth0 --survive -- ./loop &>"log$m" </dev/null &
  disown
done
await 90 '(( $(cat log? | grep -c ^ready) == 6 ))' || broken "the job has not begun"
lost=(0 1) left=2
((CONTROL)) && lost=(2) left=0
for signal in STOP KILL; do for m in "${lost[@]}"; do signal_machine $signal "$m"; done; done
touch dead
says 120 $left '^the end says' || broken "the pool has not ended"
grep -q 'the sum is 50' "log$left" || fail "the loss of one zone has failed a sound pool"
