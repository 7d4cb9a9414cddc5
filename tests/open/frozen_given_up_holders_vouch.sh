#!/bin/bash
# Two machines of four have both copies of a shard. They are frozen with their clocks, and given up with `ferry drain --gone`.
# The others unseal a segment, put 42 and fence. The two wake and reach only each other, and their ranks get the sealed 0.
# They also fence a put into their shard, which the job has lost.
# Cause: in their views the shard is whole, so each takes the other's word. (CONTROL=1: they do not reach each other.)
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
cat >reader.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_address word = {.rank = 3}, own = {.rank = 1};
  long value = 42;
  if (ferry_init() || ferry_alloc(8, NULL, &own.segment)) return 2;
  if (ferry_alloc(8 << 20, NULL, &word.segment) || ferry_seal(word.segment)) return 2;
  const int sleeps = ferry_rank() % 3 != 0;
  for (long sealed, turn = 0; turn < 10; ++turn)
    if (ferry_get(&sealed, word, sizeof sealed, NULL)) return 2;
  dprintf(1, "ready in group %d\n", getpgrp());
  while (access(sleeps ? "woken" : "given-up", F_OK)) usleep(1000);
  if (sleeps) {
    if (!ferry_put(own, &value, sizeof value, NULL) && !ferry_fence()) dprintf(1, "a lost put is fenced\n");
    const ferry_status status = ferry_get(&value, word, sizeof value, NULL);
    dprintf(1, "the get gave %s and %ld\n", ferry_status_name(status), value);
  } else {
    ferry_status status = ferry_unseal(word.segment);
    dprintf(1, "the unsealing gave %s: %s\n", ferry_status_name(status), ferry_last_error());
    if (ferry_rank() == 0 && !(status = ferry_put(word, &value, sizeof value, NULL))) status = ferry_fence();
    dprintf(1, "writing 42 gave %s\n", ferry_status_name(status));
  }
  pause();
}
END
compile reader
cc -shared -fPIC "$support/frozen_clock.c" -o clock.so || broken "the clock does not compile"
machines 4
ip link add island type bridge && ip link set island up || broken "there is no second bridge"
export FERRY_EXPEL=8s FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1
for m in {0..3}; do
  truncate -s 4096 "clock$m"
  ip netns exec "m$m" unshare --pid --fork --mount-proc env CLOCK_FILE="$PWD/clock$m" LD_PRELOAD="$PWD/clock.so" \
    ferry run --job job --machine "$m" --machines 4 --meet-in folder --interface eth0 --survive -- ./reader \
    &>"log$m" </dev/null &
done
for m in {0..3}; do says 60 "$m" 'ready in' || broken "the job has not begun"; done

for m in 1 2; do signal_machine STOP $m; done
frozen_at=${EPOCHREALTIME/[.,]/}
for m in 1 2; do ip link set "port$m" nomaster; done
((CONTROL)) || for m in 1 2; do ip link set "port$m" master island; done
for m in 1 2; do on_machine 0 ferry drain job $m --gone || broken "node $m was not given up"; done
touch given-up
says 90 0 'writing 42 gave' || broken "the others have not gone on"
touch woken

# Their clocks miss whole seconds, and must not go back.
missed=$(((${EPOCHREALTIME/[.,]/} - frozen_at) / 1000000 + 2))
for m in 1 2; do
  python3 -c 'import struct, sys; open(sys.argv[1], "r+b").write(struct.pack("ll", *map(int, sys.argv[2:])))' \
    "clock$m" "$(sed -n 's/^ready in group //p' "log$m")" "$missed" || broken "the clock was not set"
done
while ((${EPOCHREALTIME/[.,]/} < frozen_at + missed * 1000000)); do sleep 0.01; done
for m in 1 2; do signal_machine CONT $m; done
says 15 '[12]' 'the get gave'
! grep -q 'writing 42 gave FERRY_OK' log0 || ! grep -q 'the get gave FERRY_OK and 0' log[12] ||
  fail "after the fence of 42, a get gave 0"
! grep -q 'a lost put is fenced' log[12] || fail "a fence has confirmed a put that nobody keeps"
