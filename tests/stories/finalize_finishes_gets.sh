#!/bin/bash
# Rank 0 starts two gets with requests, one from its own node and one from another, and calls ferry_finalize. Both
# buffers must have their bytes.
# With CONTROL=1 the segment is freed first.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >program.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static long seen[2][4096];
int main(int count, char** arguments) {
  ferry_segment segment;
  ferry_request requests[2];
  long seven = 7, word;
  if (ferry_init() || ferry_alloc(sizeof seen[0], NULL, &segment)) return 1;
  const int me = ferry_rank();
  if (ferry_fill((ferry_address){segment, me, 0}, sizeof seen[0], FERRY_INT64, &seven, NULL) || ferry_barrier()) return 1;
  for (int i = 0; i < 100; ++i, usleep(2000)) /* Time for the rank's own socket to be dialled. */
    if (ferry_get(&word, (ferry_address){segment, 1, 0}, sizeof word, NULL)) return 1;
  for (int rank = 0; me == 0 && rank < 2; ++rank)
    if (ferry_get(seen[rank], (ferry_address){segment, rank, 0}, sizeof seen[0], &requests[rank])) return 1;
  if ((atoi(arguments[1]) && ferry_free(segment)) || ferry_finalize()) return 1;
  if (me == 0) printf("near %ld, far %ld\n", seen[0][4095], seen[1][4095]);
}
END
compile program
timeout 60 ferry run --nodes 2 -- ./program "$CONTROL" >log 2>&1 || broken "the job failed"
grep -q 'near 7, far 7' log || fail "the far get was dropped"
