#!/bin/bash
# One machine of three is cut off. Rank 2 gets sealed, unmirrored bytes from the machine's other node, and then waits for
# a voucher that cannot come. Another thread keeps writing to the same target. Those writes are not ahead of the get, so
# their answers do not extend its deadline, whether it blocks, is waited for, or is tested.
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
  if (ferry_seal(input.segment)) return 2;
  if (ferry_rank() != 2) pause();
  long word;
  pthread_t writer;
  ferry_request request;
  if (ferry_get(&word, input, sizeof word, NULL) || pthread_create(&writer, NULL, keep_writing, NULL)) return 2;
  dprintf(1, "ready\n");
  while (access("cut", F_OK)) usleep(1000);
  const ferry_status blocked = ferry_get(&word, input, sizeof word, NULL);
  if (ferry_get(&word, input, sizeof word, &request)) return 2;
  const ferry_status waited = ferry_wait(&request);
  ferry_status tested = FERRY_OK;
  for (int done = 0; !done && tested == FERRY_OK; usleep(1000)) tested = ferry_test(&request, &done);
  dprintf(1, "gave %s %s %s\n", ferry_status_name(blocked), ferry_status_name(waited), ferry_status_name(tested));
  pause();
}
END
compile reader
machines 3
export FERRY_TIMEOUT=3s FERRY_EXPEL=10min FERRY_KEEPERS=one
for m in {0..2}; do
  ip netns exec "m$m" ferry run --job job --machines 3 --machine "$m" --nodes 2 --meet-in folder --interface eth0 \
    --survive -- ./reader &>"log$m" </dev/null &
done
await 90 'grep -q ready log1' || broken "the job has not begun"
ip link set port1 nomaster
touch cut
await 40 'grep -q gave log1' || fail "the gets have outlasted their timeouts"
grep -q 'gave FERRY_ERR_UNREACHABLE FERRY_ERR_TIMEOUT FERRY_ERR_TIMEOUT' log1 || fail "the gets did not time out"
