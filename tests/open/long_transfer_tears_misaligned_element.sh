#!/bin/bash
# A row of 40,000 doubles lies behind a header of 4 bytes. Rank 0 puts it, or gets it, while rank 1 puts the one element that lies
# across 256 KiB. That element then has half of each value. With CONTROL=1 the row is short, and it stays whole.
# Cause: a long row is cut into pieces at aligned offsets, and each piece takes its stripes by itself.
# Fix: gather the row at its target. See journal/bugs/long_put_tears_misaligned_element.md.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
enum { kElement = (256 << 10) - 4 };
static unsigned char row[320000];
static double now(void) {
  struct timespec t;
  return clock_gettime(CLOCK_MONOTONIC, &t), t.tv_sec + t.tv_nsec * 1e-9;
}
static int is_torn(const char* by, const unsigned char* e, int round) { /* All that is written has 8 equal bytes. */
  uint64_t value;
  if (memcmp(e, e + 1, 7) == 0) return 0;
  return memcpy(&value, e, 8), dprintf(1, "TORN by %s in round %d: %016lx\n", by, round, value), 1;
}
int main(int argc, char** argv) {
  ferry_segment s;
  if (argc != 3 || ferry_init() || ferry_alloc(4 + sizeof row, NULL, &s)) return 2;
  const int is_control = atoi(argv[1]), is_get = argv[2][0] == 'g';
  const size_t start = is_control ? kElement - 16000 : 4, bytes = is_control ? 32000 : sizeof row;
  const ferry_address whole = {s, 0, start}, one = {s, 0, kElement};
  const double end = now() + 12;
  int round = 0;
  for (int32_t stop = 0; !stop; ++round) {
    unsigned char element[8];
    memset(row, 1 + round % 100, sizeof row), memset(element, 128 + round % 100, 8);
    if (ferry_barrier()) return 2;
    for (const double until = now() + rand() % 200 * 1e-6; now() < until;) continue;
    const ferry_status status = ferry_rank() == 1   ? ferry_put(one, element, 8, NULL)
                                : ferry_rank() != 0 ? FERRY_OK
                                : is_get            ? ferry_get(row, whole, bytes, NULL)
                                                    : ferry_put(whole, row, bytes, NULL);
    if (status) return 2;
    if (ferry_barrier() || ferry_get(element, one, 8, NULL)) return 2;
    if (ferry_rank() == 0) stop |= is_torn(argv[2], is_get ? row + kElement - start : element, round) || now() > end;
    if (ferry_allreduce(&stop, 1, FERRY_INT32, FERRY_MAX)) return 2;
  }
  if (ferry_rank() == 0) dprintf(1, "%d rounds of %s\n", round, argv[2]);
  return ferry_finalize();
}
END
compile test
for nodes in 1 2; do
  for call in put get; do
    timeout -s KILL 60 ferry run --nodes "$nodes" --ranks-per-node 2 -- ./test "$CONTROL" "$call" >log 2>&1 </dev/null ||
      broken "the job failed"
    ! grep -q TORN log || fail "a $call on $nodes node(s) has torn the element"
  done
done
