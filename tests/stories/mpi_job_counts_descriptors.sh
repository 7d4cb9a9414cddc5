#!/bin/bash
# A job without a launcher has a hard limit on open files that its agents would outgrow once every rank talks to every
# other. Every rank must be refused, with the limit to raise. Under the limit that it then asks for, the job must run.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >job.c <<'C'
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
compile job

# Six nodes of eight lanes: each agent needs 80 descriptors for its lanes alone.
export FERRY_RANKS_PER_NODE=8 FERRY_LANES=8 FERRY_DIRECT_GETS=0 FERRY_STAGING=1MiB FERRY_SPIN=0s
run_under() {
  rm -f round-*
  for rank in {0..47}; do prlimit --nofile="$1" timeout 100 ./job "$rank" >"log$rank" 2>&1 & done
  wait
}
run_under 120
(($(cat log* | grep -c '^refused.*ulimit -Hn') == 48)) || fail "the job was let in"
run_under "$(grep -oP 'needs about \K[0-9]+' log0)"
(($(cat log* | grep -c '^done') == 48)) || fail "the limit that was asked for is not enough"
