#!/bin/bash
# The first ferry_alloc, however small, adds 1.5 KiB of page tables for each pair of a node's ranks: 1.5 GiB with 1,024 ranks.
# Cause: on every rank, further_buffers in memory/node/surplus.cpp reads each LocalRank of the node, and those lie far apart.
# CONTROL=1 has as many ranks, on nodes of 16.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >first.c <<'END'
#include <ferry.h>
#include <stdio.h>

static long page_tables_kib(void) {
  char line[200];
  long kib = 0;
  FILE* status = fopen("/proc/self/status", "r");
  while (fgets(line, sizeof line, status)) sscanf(line, "VmPTE: %ld", &kib);
  return fclose(status), kib;
}

int main(void) {
  ferry_segment segment;
  if (ferry_init() || ferry_barrier()) return 1;
  int64_t added = -page_tables_kib();
  if (ferry_alloc(4096, NULL, &segment)) return 1;
  added += page_tables_kib();
  if (ferry_allreduce(&added, 1, FERRY_INT64, FERRY_SUM)) return 1;
  if (ferry_rank() == 0) printf("%ld\n", (long)added / ferry_size());
  return ferry_finalize();
}
END
compile first
kib_a_rank() { timeout -s KILL 100 ferry run --nodes "$1" --ranks-per-node "$2" -- ./first 2>log </dev/null; }
nodes=$((CONTROL ? 6 : 1))
few=$(kib_a_rank 1 16) && many=$(kib_a_rank $nodes $((96 / nodes))) || broken "the job failed"
((many <= few + 64)) || fail "each of 16 ranks has taken $few KiB, and each of 96 has taken $many"
