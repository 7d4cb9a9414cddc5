#!/bin/bash
# Two nodes of four fall silent, a lease and a half apart. Nobody takes over the second one's memory for FERRY_EXPEL,
# though its mirror is healthy and reaches the view store. Gets time out, and it has one copy that is up. Breaks
# model.md: "the others carry on after about one lease".
# Cause: Hearing::length_of_doubt takes two silences within three leases for a fault of the node that notices them.
# Fix: count a node as the earlier one if its shards have moved already. With the argument `control`, only the second
# falls silent.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t groups[4] = {0}, value;
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  groups[ferry_rank()] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 4, FERRY_INT64, FERRY_SUM)) return 2;
  if (ferry_rank() == 0) {
    sleep(1), kill(-groups[1], argc == 1 ? SIGSTOP : 0), sleep(3), kill(-groups[3], SIGSTOP);
    const ferry_status status = ferry_get(&value, (ferry_address){s, 3, 0}, 8, NULL);
    dprintf(1, "%s: within seven leases a get gave %s\n", status ? "DEFECT" : "RIGHT", ferry_status_name(status));
    kill(-groups[1], SIGCONT), kill(-groups[3], SIGCONT);
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_LEASE=2s FERRY_TIMEOUT=14s timeout -s KILL 28 ferry run --nodes 4 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
