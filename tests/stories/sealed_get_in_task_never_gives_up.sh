#!/bin/bash
# One machine of three is cut off. In a task, rank 2 gets sealed bytes from the machine's other node, and waits for a
# voucher that cannot come. Another thread keeps writing to the same target. The answers to those are no reason to go
# on, so the get ends after FERRY_GIVE_UP. The rank holds the error until its pool can be told, when the cut has healed.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >reader.c <<'END'
#include <ferry.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static ferry_address input = {.rank = 3}, scratch = {.rank = 3};
static void* keep_writing(void* unused) {
  for (const long word = 0;; usleep(50000)) (void)ferry_put(scratch, &word, sizeof word, NULL);
  return unused;
}
int main(void) {
  const ferry_alloc_options one_copy = {sizeof one_copy, 1};
  if (ferry_init() || ferry_alloc(8, &one_copy, &input.segment) || ferry_alloc(8, &one_copy, &scratch.segment)) return 2;
  ferry_tasks pool;
  if (ferry_seal(input.segment) || ferry_tasks_begin(100, NULL, 0, &pool)) return 2;
  if (ferry_rank() != 2) pause();
  long word;
  pthread_t writer;
  int64_t task;
  if (ferry_tasks_next(pool, &task) || task < 0) return 2;
  if (ferry_get(&word, input, sizeof word, NULL) || pthread_create(&writer, NULL, keep_writing, NULL)) return 2;
  dprintf(1, "ready\n");
  while (access("cut", F_OK)) usleep(1000);
  dprintf(1, "gave %s\n", ferry_status_name(ferry_get(&word, input, sizeof word, NULL)));
  pause();
}
END
compile reader
machines 3
export FERRY_TIMEOUT=3s FERRY_GIVE_UP=4s FERRY_EXPEL=10min FERRY_KEEPERS=one
for m in {0..2}; do
  ip netns exec "m$m" ferry run --job job --machines 3 --machine "$m" --nodes 2 --meet-in folder --interface eth0 \
    --survive -- ./reader &>"log$m" </dev/null &
done
await 90 'grep -q ready log1' || broken "the job has not begun"
ip link set port1 nomaster
touch cut
await 40 'grep -qE "^gave |ferry gave up after FERRY_GIVE_UP" log1' || fail "the get has outlasted FERRY_GIVE_UP"
ip link set port1 master hub
await 90 'grep -q "^gave " log1' || fail "the get has not returned, though the cut has healed"
grep -q '^gave FERRY_ERR_UNREACHABLE' log1 || fail "the get has not given its error"
