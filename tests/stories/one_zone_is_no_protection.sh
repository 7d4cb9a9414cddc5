#!/bin/bash
# Zone a has two machines, and zone b has two. One of b's fills itself, and the other crashes, so that new mirrors find room
# only in the zone of their primaries. Fences must then warn, and give FERRY_OK again once b has room and the mirrors.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >zones.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment s, filler;
  const ferry_alloc_options unmirrored = {.size = sizeof unmirrored, .unmirrored = 1};
  if (ferry_init() || ferry_alloc(2 << 20, NULL, &s)) return 2;
  if (ferry_alloc(ferry_rank() == 2 ? 11 << 20 : 0, &unmirrored, &filler)) return 2;
  if (ferry_rank() == 3) kill(0, SIGKILL); /* Its whole node. */
  ferry_barrier();
  int64_t word; /* A get is answered only once its memory has been repaired. */
  for (int rank = 0; rank < 4; ++rank)
    while (ferry_get(&word, (ferry_address){s, rank, 0}, 8, NULL) == FERRY_ERR_UNREACHABLE) continue;
  ferry_put((ferry_address){s, ferry_rank(), 8}, &word, 8, NULL);
  dprintf(1, "full: %s\n", ferry_status_name(ferry_fence()));
  ferry_free(filler);
  while (ferry_fence() != FERRY_OK) usleep(20000);
  dprintf(1, "protected\n");
  ferry_finalize();
}
END
compile zones
zones=(a a b b)
for m in 0 1 2 3; do
  # shellcheck disable=SC2016  # The inner shell expands it.
  FERRY_MEMORY=16MiB unshare --uts sh -c 'hostname "$0" && exec "$@"' "host$m" timeout 150 ferry run --job job --machine "$m" \
    --machines 4 --zone "${zones[m]}" --nodes 1 --meet-in folder --interface lo --survive -- ./zones &>>log </dev/null &
done
wait
grep -q '^full: ' log || broken "the job did not get as far as the fence"
[[ $(grep -c '^full: FERRY_ERR_UNPROTECTED' log) == 3 ]] || fail "two copies in one zone pass for protected"
[[ $(grep -cx protected log) == 3 ]] || fail "the protection does not come back"
