#!/bin/bash
# A rank dies inside an accumulate into memory of its node that has no mirror, since the last terms cannot be read. The first element has
# left its exact range by then, and the survivors must be warned. If it has stayed in range, they must not be.
#
# CONTROL=1: the rank dies just after the call.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >sum.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { HALF = 64 << 10 };

static void check(ferry_status status) {
  if (status == FERRY_ERR_INEXACT) dprintf(1, "warned\n");
  else if (status != FERRY_OK && status != FERRY_ERR_RANKS_FAILED) dprintf(1, "%s\n", ferry_last_error()), exit(2);
}

/* The arguments are the first term, the bytes that can be read, and whether the segment is unmirrored. */
int main(int argc, char** argv) {
  const size_t readable = atoi(argv[2]), bytes = readable + 8;
  const ferry_alloc_options exact = {.size = sizeof exact, .unmirrored = argc > 3, .sums = FERRY_SUMS_EXACT, .quantum = 1};
  ferry_address total = {0};
  double sum = 0x1p53 - 2;
  check(ferry_init());
  check(ferry_alloc(bytes, &exact, &total.segment));
  if (ferry_rank() == 0) check(ferry_put(total, &sum, 8, NULL));
  check(ferry_barrier());
  if (ferry_rank() == 1) {
    char* const pages = mmap(NULL, 2 * HALF, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    double* const terms = (double*)(pages + HALF - readable);
    terms[0] = atof(argv[1]);
    if (!atoi(getenv("CONTROL"))) mprotect(pages + HALF, HALF, PROT_NONE);
    check(ferry_accumulate(total, terms, bytes, FERRY_DOUBLE, NULL, NULL));
    raise(SIGKILL);
  }
  check(ferry_barrier());
  check(ferry_get(&sum, total, 8, NULL));
  dprintf(1, "2^53 %+g\n", sum - 0x1p53);
  check(ferry_finalize());
}
C
compile sum
ulimit -c 0
run() { timeout 60 ferry run --nodes "$1" --ranks-per-node 2 --survive -- ./sum "${@:2}" >log 2>&1 </dev/null; }
for job in "1 3 32768" "1 3 64" "2 3 32768 unmirrored"; do
  read -ra words <<<"$job"
  run "${words[@]}"
  grep -q '^2^53 +0' log || broken "$job: the sum was not rounded"
  grep -q '^warned' log || fail "$job: the sum was rounded, and nobody was warned"
done
run 1 1 32768
grep -q '^2^53 -1' log || broken "the exact term did not arrive"
! grep -q '^warned' log || fail "nothing was rounded, and yet the survivors were warned"
