#!/bin/bash
# An exact float (quantum 1, range 2^24) holds 2^24 - 1. In a phase, a rank on another node adds -5. After a barrier, the
# float's own rank adds 4. Only that order keeps the sum in range. By default it is exact. FERRY_PHASE_EXACT=on vouches
# for any order, so the sum may then be rounded, but never without FERRY_ERR_INEXACT on every rank.
set -euo pipefail
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
cd "$dir"
cat >test.c <<'C'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#define OK(call) do { if ((call) != FERRY_OK) { fprintf(stderr, "%s\n", ferry_last_error()); exit(2); } } while (0)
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
  OK(ferry_get(&sum, a, sizeof sum, NULL));
  printf("%.0f %s\n", sum, ferry_status_name(end));
  OK(ferry_finalize());
}
C
read -ra flags < <(pkg-config --cflags --libs ferry)
cc test.c "${flags[@]}" -o test

timeout 60 ferry run --nodes 2 -- ./test | tee by_default
[ "$(grep -cx '16777214 FERRY_OK' by_default)" = 2 ]
FERRY_PHASE_EXACT=on timeout 60 ferry run --nodes 2 -- ./test | tee vouched_for
[ "$(grep -cxE '16777214 FERRY_OK|1677721[45] FERRY_ERR_INEXACT' vouched_for)" = 2 ]
[ "$(sort -u vouched_for | wc -l)" = 1 ]
