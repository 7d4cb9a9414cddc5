#!/bin/bash
# K49. A rank dies in an allocation that is then refused. Its part takes up room for the rest of the job, so that an
# allocation which would fit is refused.
# Cause: after a refusal in Allocation::create each rank drops only its own part.
# Fix: let the first survivor drop those of the failed, as Allocation::destroy does. With the argument `control`, the
# rank dies before the call.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  if (ferry_init()) return 2;
  if (ferry_rank() == 1) argc == 1 ? alarm(2) : raise(SIGALRM);
  else sleep(4);
  if (ferry_alloc(ferry_rank() == 1 ? 2 << 20 : 1 << 30, NULL, &s) != FERRY_ERR_NO_MEMORY) return 2;
  ferry_barrier(), sleep(1);
  const ferry_status status = ferry_alloc(19 << 20, NULL, &s);
  dprintf(1, "%s: 19 MiB of 20, with no segment in use, gave %s\n", status ? "DEFECT" : "RIGHT",
          ferry_status_name(status));
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_MEMORY=20MiB timeout -s KILL 28 ferry run --ranks-per-node 2 --survive -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
