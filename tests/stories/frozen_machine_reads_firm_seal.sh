#!/bin/bash
# One machine of three is frozen with its clock until it is expelled, and wakes where it reaches nobody. Its rank still
# gets firmly sealed bytes at once: its own, its mirror's and its cache's. They are right, since the others could not
# unseal them, even by sealing them again. So it is with its own unmirrored part under an ordinary seal, which the
# others have lost. A seal that was made firm after the failure does end.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >reader.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define EXPECT(holds) ((holds) ? (void)0 : (dprintf(1, "WRONG: %s: %s\n", #holds, ferry_last_error()), exit(1)))
static int is_done(ferry_status status) { return status == FERRY_OK || status == FERRY_ERR_RANKS_FAILED; }
static long block[8192];
static ferry_segment filled(int unmirrored) {
  const ferry_alloc_options options = {sizeof options, unmirrored};
  ferry_segment segment;
  const long value = 7;
  EXPECT(is_done(ferry_alloc(8 << 20, &options, &segment)));
  EXPECT(!ferry_put((ferry_address){segment, ferry_rank(), 0}, &value, sizeof value, NULL));
  return segment;
}
static int holds_7(ferry_segment segment, int rank) {
  block[0] = 0;
  return !ferry_get(block, (ferry_address){segment, rank, 0}, sizeof block, NULL) && block[0] == 7;
}
int main(void) {
  EXPECT(!ferry_init());
  const ferry_segment firm = filled(0), plain = filled(0), lone = filled(1);
  const ferry_address word = {firm, 1, 0};
  const long value = 42;
  EXPECT(!ferry_seal_firmly(firm) && !ferry_unseal(firm) && !ferry_seal(firm) && !ferry_seal_firmly(firm));
  EXPECT(!ferry_seal(plain) && !ferry_seal(lone));
  for (int rank = 0; rank < 3; ++rank)
    for (int turn = 0; turn < 20; ++turn) EXPECT(holds_7(firm, rank));
  for (int rank = 0; rank < 3; ++rank) EXPECT(!ferry_is_far((ferry_address){firm, rank, 0}));
  EXPECT(ferry_is_far((ferry_address){plain, ferry_rank(), 0}) && !ferry_is_far((ferry_address){lone, ferry_rank(), 0}));
  EXPECT(!ferry_barrier());
  dprintf(1, "ready in group %d\n", getpgrp());
  while (access(ferry_rank() == 1 ? "refused" : "frozen", F_OK)) usleep(1000);
  if (ferry_rank() == 1) {
    void* pointer;
    for (int rank = 0; rank < 3; ++rank) EXPECT(holds_7(firm, rank));
    EXPECT(holds_7(lone, 1));
    EXPECT(!ferry_access_begin(word, sizeof value, FERRY_READ, &pointer) && *(long*)pointer == 7);
    sleep(3); // Its lease has now run out by its own clock too.
    EXPECT(holds_7(firm, 2));
  } else {
    EXPECT(ferry_unseal(firm) == FERRY_ERR_STATE);
    EXPECT(is_done(ferry_seal(firm)) && is_done(ferry_seal_firmly(firm)) && ferry_unseal(firm) == FERRY_ERR_STATE);
    EXPECT(ferry_put(word, &value, sizeof value, NULL) == FERRY_ERR_STATE && holds_7(firm, 1));
    EXPECT(is_done(ferry_unseal(lone)));
    EXPECT(ferry_put((ferry_address){lone, 1, 0}, &value, sizeof value, NULL) == FERRY_ERR_LOST);
    EXPECT(is_done(ferry_free(firm)));
    const ferry_segment later = filled(0);
    EXPECT(is_done(ferry_seal_firmly(later)) && is_done(ferry_unseal(later)));
  }
  dprintf(1, "all is well\n");
  pause();
}
END
compile reader
cc -shared -fPIC "$support/frozen_clock.c" -o clock.so || broken "the clock does not compile"
machines 3
export FERRY_EXPEL=8s FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1
for m in {0..2}; do
  truncate -s 4096 "clock$m"
  ip netns exec "m$m" env CLOCK_FILE="$PWD/clock$m" LD_PRELOAD="$PWD/clock.so" ferry run --job job --machines 3 \
    --machine "$m" --meet-in folder --interface eth0 --survive -- ./reader &>"log$m" </dev/null &
done
# hear WORDS MACHINE...
hear() {
  local m
  for m in "${@:2}"; do
    await 90 "grep -q '$1' log$m || grep -q WRONG log?" || broken "machine $m has not said '$1'"
    ! grep WRONG log? || fail "a call gave the wrong answer"
  done
}
hear 'ready in' 0 1 2

mapfile -t sleepers < <(ip netns pids m1)
kill -STOP "${sleepers[@]}"
frozen_at=${EPOCHREALTIME/[.,]/}
ip link set port1 nomaster
touch frozen
hear 'all is well' 0 2
touch refused

# Its clock misses whole seconds, and must not go back.
missed=$(((${EPOCHREALTIME/[.,]/} - frozen_at) / 1000000 + 2))
python3 -c 'import struct, sys; open(sys.argv[1], "r+b").write(struct.pack("ll", *map(int, sys.argv[2:])))' \
  clock1 "$(sed -n 's/^ready in group //p' log1)" "$missed" || broken "the clock was not set"
while ((${EPOCHREALTIME/[.,]/} < frozen_at + missed * 1000000)); do sleep 0.01; done
kill -CONT "${sleepers[@]}"
hear 'all is well' 1
