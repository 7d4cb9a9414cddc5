#!/bin/bash
# One machine of three falls silent, and the job's etcd answers nobody, as when that machine has led it. Here that lasts,
# so no shard can fail over. The others must get all sealed memory all the same, from whichever copy is left.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
type etcd &>/dev/null || exit 77
in_own_namespaces "$@"
cat >reader.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define EXPECT(holds) ((holds) ? (void)0 : (dprintf(1, "WRONG: %s: %s\n", #holds, ferry_last_error()), exit(1)))
int main(void) {
  ferry_segment segments[2];
  EXPECT(!ferry_init());
  for (int i = 0; i < 2; ++i) {
    const long value = 7 + ferry_rank();
    EXPECT(!ferry_alloc(4096, NULL, &segments[i]));
    EXPECT(!ferry_put((ferry_address){segments[i], ferry_rank(), 0}, &value, sizeof value, NULL));
  }
  EXPECT(!ferry_seal(segments[0]) && !ferry_seal_firmly(segments[1]));
  dprintf(1, "ready\n");
  while (access("silent", F_OK)) usleep(1000);
  for (int turn = 0; turn < 300; ++turn, usleep(10000)) { /* For three leases, so that the log's last word lapses. */
    long word = 0;
    EXPECT(!ferry_get(&word, (ferry_address){segments[turn % 2], turn % 3, 0}, sizeof word, NULL) && word == 7 + turn % 3);
  }
  dprintf(1, "all is well\n");
  pause();
}
END
compile reader
machines 3
export FERRY_EXPEL=10min FERRY_CACHE=0B
for m in {0..2}; do
  ip netns exec "m$m" ferry run --job job --machines 3 --machine "$m" --meet-in folder --interface eth0 --survive \
    -- ./reader &>"log$m" </dev/null &
done
for m in {0..2}; do await 90 "grep -q ready log$m" || broken "machine $m has not started"; done

mapfile -t members < <(pgrep -x etcd)
((${#members[@]} == 3)) || broken "the job has no etcd of three members"
mapfile -t sleepers < <(ip netns pids m1)
((CONTROL)) || kill -STOP "${members[@]}"
kill -STOP "${sleepers[@]}"
touch silent
for m in 0 2; do
  await 90 "grep -q 'all is well\|WRONG' log$m" || fail "the gets of machine $m wait"
  ! grep WRONG "log$m" || fail "a get has failed"
done
