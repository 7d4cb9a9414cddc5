#!/bin/bash
# A job has saved an array of exact sums. Two nodes crash, the second while only rank 1's shard for sums is still in repair, so that
# alone is lost. The program frees the array, and must be able to go back to its save. With CONTROL=1 the repair ends first.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
enum { BYTES = 64 << 20, VICTIM = 1 };
static void check(ferry_status status) {
  if (status != FERRY_OK) dprintf(1, "error: %s\n", ferry_last_error()), exit(2);
}
static void say(const char* what, ferry_status status) {
  if (ferry_rank() == 0) dprintf(1, "%s gave %s\n", what, ferry_status_name(status));
}
int main(void) {
  ferry_segment exact, small;
  const int64_t saved = 0x0123456789abcdef;
  int64_t word;
  check(ferry_init());
  const size_t bytes = ferry_rank() == VICTIM ? BYTES : 4096;
  check(ferry_alloc(8, NULL, &small));
  check(ferry_alloc(bytes, &(ferry_alloc_options){.size = sizeof(ferry_alloc_options), .sums = FERRY_SUMS_EXACT}, &exact));
  check(ferry_fill((ferry_address){exact, ferry_rank(), 0}, bytes, FERRY_INT64, &saved, NULL));
  check(ferry_save(exact, "exact"));
  if (ferry_rank() == 0) dprintf(1, "ready\n");
  while (access("go", F_OK) != 0) usleep(1000);
  while (ferry_barrier() != FERRY_OK) continue;
  say("a get of the small segment", ferry_get(&word, (ferry_address){small, VICTIM, 0}, 8, NULL));
  say("a get of the array", ferry_get(&word, (ferry_address){exact, VICTIM, 0}, 8, NULL));
  say("ferry_free", ferry_free(exact));
  say("the restore", ferry_restore("exact", &exact));
  const ferry_status status = ferry_get(&word, (ferry_address){exact, VICTIM, BYTES - 8}, 8, NULL);
  say(word == saved ? "a get of the saved word" : "a get of another word", status);
  ferry_finalize();
}
END
compile test
ferry run --nodes 5 --survive --pid-file pids -- ./test &>log </dev/null &
await 60 'grep -q ready log' || broken "the job did not start"
tc qdisc add dev lo root tbf rate 20mbit burst 256kb latency 20ms || exit 77 # The large repair then takes half a minute.
signal_to KILL agent 1
await_status 60 '[.shards[] | select(.state != "moved")] | length == 1 and .[0].rank == 1 and .[0].sent_bytes > 1000000' ||
  broken "the small repairs have not ended"
holder=$(jq '.shards[] | select(.state != "moved") | .primary' log-status)
((!CONTROL)) || { tc qdisc del dev lo root && await_mirrors env; }
signal_to KILL agent "$holder"
((CONTROL)) || tc qdisc del dev lo root
await_failure "$holder" && touch go
await 120 'grep -q "word gave" log' || fail "the restore does not end"
grep -q 'small segment gave FERRY_OK' log || broken "the general shard is lost too"
((CONTROL)) || grep -q 'the array gave FERRY_ERR_LOST' log || broken "nothing was lost"
grep -q 'the restore gave FERRY_OK' log && grep -q 'saved word gave FERRY_OK' log || fail "the job cannot go back to its save"
