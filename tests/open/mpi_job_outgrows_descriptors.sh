#!/bin/bash
# Without a launcher, nobody compares the hard limit on open files with what the job will need. `ferry run` refuses this job.
# Here it starts, and its agents run out of descriptors once every rank talks to every other. Calls then fail, though no node has.
# Cause: only secure_limits (src/launcher/limits.cpp) counts descriptors. An agent just raises its soft limit to the hard one.
# Fix: let ferry_init refuse such a job.
set -u
command -v ferry >/dev/null || { echo "set-up failed: no ferry on the PATH"; exit 2; }
work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; rm -rf "$work"' EXIT
give_up() { tail -n 2 log* 2>/dev/null; echo "set-up failed: $*"; exit 2; }
cc -x c - -o job $(pkg-config --cflags --libs ferry) -Wl,-rpath,"$(pkg-config --variable=libdir ferry)" <<'C' || give_up "cannot compile"
/* The ranks meet through files, in place of MPI. */
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
enum { kRanks = 48 };
static int rank, round_;
static int gather(void* c, const void* mine, void* all, size_t n) {
  char draft[64], name[64];
  sprintf(draft, "draft-%d", rank);
  FILE* f = fopen(draft, "w");
  fwrite(mine, 1, n, f), fclose(f), ++round_;
  for (int i = 0; i < kRanks; ++i) {
    sprintf(name, "round-%d-%d", round_, (rank + i) % kRanks);
    if (i == 0) rename(draft, name);
    while (!(f = fopen(name, "r"))) usleep(20000);
    if (fread((char*)all + (rank + i) % kRanks * n, 1, n, f) != n) return 1;
    fclose(f);
  }
  return 0;
}
static int broadcast(void* c, void* data, size_t n, int root) {
  char all[kRanks * n];
  return gather(c, data, all, n), memcpy(data, all + root * n, n), 0;
}
int main(int argc, char** argv) {
  rank = atoi(argv[1]);
  ferry_bootstrap b = {.size = sizeof b, .rank = rank, .ranks = kRanks, .allgather = gather, .broadcast = broadcast};
  if (ferry_init_with(&b) != FERRY_OK) return printf("refused: %s\n", ferry_last_error()), 1;
  ferry_segment segment;
  ferry_status s = ferry_alloc(8, NULL, &segment);
  for (int to = 0; to < kRanks && s == FERRY_OK; ++to) s = ferry_put((ferry_address){segment, to, 0}, &rank, 4, NULL);
  if (s == FERRY_OK) s = ferry_fence();
  if (s == FERRY_OK) s = ferry_finalize();
  return s == FERRY_OK ? puts("done") : printf("failed: %s\n", ferry_last_error()), 0;
}
C
# Six nodes of eight lanes: each agent needs 80 descriptors for its lanes alone.
for rank in {0..47}; do
  (ulimit -n ${LIMIT:-120}; FERRY_RANKS_PER_NODE=8 FERRY_LANES=8 FERRY_DIRECT_GETS=0 FERRY_STAGING=1MiB FERRY_SPIN=0s FERRY_TIMEOUT=3s FERRY_EXPEL=3s \
    exec timeout 25 ./job $rank >log$rank 2>&1) &
done
wait
if grep -h -m1 '^failed' log* | head -n 1 | grep .; then echo "the job was let in, and then ran out of descriptors"; exit 1; fi
(($(cat log* | grep -c '^done') == 48)) || grep -q '^refused.*ulimit' log* || give_up "the job neither ran nor was refused"
