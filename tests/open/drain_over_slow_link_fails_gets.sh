#!/bin/bash
# While a node is drained beside a link of 4 Mbit/s, small gets give FERRY_ERR_UNREACHABLE, though every node answers.
# Cause: Repair::has_room lets each third copy keep its whole window on the way, whatever the link carries. Gets share those
# connections, and wait behind megabytes. CONTROL=1 drains nothing.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >gets.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
enum { PART = 24 << 20, BLOCK = 4096 };

int main(void) {
  static char block[BLOCK];
  const int64_t value = 77;
  ferry_segment segment;
  if (ferry_init() || ferry_alloc(PART, NULL, &segment)) return 1;
  if (ferry_fill((ferry_address){segment, ferry_rank(), 0}, PART, FERRY_INT64, &value, NULL) || ferry_barrier()) return 1;
  dprintf(1, "ready\n");
  for (srand(ferry_rank() + 1);; usleep(250000))
    if (ferry_get(block, (ferry_address){segment, rand() % ferry_size(), rand() % (PART / BLOCK) * BLOCK}, BLOCK, NULL))
      dprintf(1, "a get has failed: %s\n", ferry_last_error());
}
END
compile gets
machines 3
for m in 0 1 2; do
  ip netns exec "m$m" ferry run --job job --machines 3 --machine $m --meet-in folder --interface eth0 --ranks-per-node 3 --survive \
    -- ./gets &>"log$m" </dev/null &
done
await 120 '(($(cat log? | grep -c ready) == 9))' || broken "the job did not start"
bucket=(root tbf rate 4mbit burst 32kb limit 91000)
tc qdisc add dev port2 "${bucket[@]}" && tc -n m2 qdisc add dev eth0 "${bucket[@]}" || exit 77
((CONTROL)) || ip netns exec m0 ferry drain job 0 --no-wait
! await 40 'grep -q "a get has failed" log?' || fail "a planned move has made gets time out"
