#!/bin/bash
# No fault, but FERRY_PHASE_EXACT=on. An exact float (quantum 1, range 2^24) holds 2^24 - 1. In a phase, a rank on another node adds -5.
# After a barrier, the float's own rank adds 4. That order stays in range, but the sum is off by one. The end warns, with FERRY_ERR_INEXACT.
# Cause: the block lacks the -5, which is in a partial sum (src/lib/partial_sums/range_shares.h).
# Fix: the block needs a wider range for the length of the phase. With the argument `control`, the setting is left off.
dir=$(mktemp -d) || exit 2
trap 'rm -rf "$dir"' EXIT
cd "$dir" || exit 2
cat >t.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#define OK(call) do { if ((call) != FERRY_OK) { printf("set-up: %s\n", ferry_last_error()); exit(2); } } while (0)
int main(void) {
  const ferry_alloc_options exact = {sizeof exact, 1, FERRY_SUMS_EXACT, 1};
  const float start = 0x1p24f - 1, terms[] = {0, 0, 0, 0, 0, 0, 0, 0, 0, -5}, last = 4;
  ferry_segment s;
  float sum;
  OK(ferry_init());
  OK(ferry_alloc(4096, &exact, &s));
  const ferry_address a = {s, 0, 0};
  if (ferry_rank() == 0) OK(ferry_put(a, &start, sizeof start, NULL));
  OK(ferry_accumulate_begin(s));
  for (int i = 0; ferry_rank() == 1 && i < 10; ++i) OK(ferry_accumulate(a, &terms[i], sizeof(float), FERRY_FLOAT, NULL, NULL));
  OK(ferry_barrier());
  if (ferry_rank() == 0) OK(ferry_accumulate(a, &last, sizeof last, FERRY_FLOAT, NULL, NULL));
  const ferry_status end = ferry_accumulate_end(s);
  if (end != FERRY_ERR_INEXACT) OK(end);
  OK(ferry_get(&sum, a, sizeof sum, NULL));
  if (ferry_rank() == 1) printf("the sum is %.0f, %s a warning\nRESULT %.0f\n", sum, end ? "with" : "without", sum);
  OK(ferry_finalize());
}
C
cc -O1 t.c $(pkg-config --cflags --libs ferry) -o t || exit 2
[ -n "$1" ] || export FERRY_PHASE_EXACT=on
timeout 25 ferry run --nodes 2 --ranks-per-node 1 -- ./t >log 2>&1
grep -v RESULT log | tail -3
sum=$(sed -n 's/^RESULT //p' log)
[ -n "$sum" ] || { echo "the job did not finish"; exit 2; }
[ "$sum" = 16777214 ] && { echo "right: the phase gave the exact sum"; exit 0; }
echo "DEFECT: the sum should be 16777214, and the order of its terms keeps it in range"
exit 1
