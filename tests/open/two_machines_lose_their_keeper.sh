#!/bin/bash
# K3's rest. A job of two machines runs with --survive, and machine 0 crashes. Machine 1 has a copy of every byte, but
# ends, and all fenced data is lost. Breaks "a single node crash loses nothing that was fenced".
# Cause: machine 0 alone keeps the log. Machine 1 cannot tell its crash from a cut, after which both would go on.
# Fix: none without a third party, which --etcd offers. With the argument `control`, machine 1 crashes instead.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_status status;
  const int victim = argc > 1;
  int64_t value = 42;
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  if (ferry_put((ferry_address){s, ferry_rank(), 0}, &value, 8, NULL) || ferry_barrier()) return 2;
  if (ferry_rank() == victim) sleep(1), dprintf(1, "crashing\n"), kill(getppid(), SIGKILL), kill(0, SIGKILL);
  sleep(2), value = 0;
  while ((status = ferry_get(&value, (ferry_address){s, victim, 0}, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
  if (status == FERRY_OK && value == 42) dprintf(1, "RIGHT: the survivor has read the crashed machine's data\n");
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
for machine in 0 1; do
  (FERRY_EXPEL=2s timeout -s KILL 40 ferry run --job two$$ --machines 2 --machine $machine --meet-in "$dir" \
    --interface 127.0.0.1 --survive -- ./test "$@" >log$machine 2>&1; true) 2>/dev/null &
done
wait
grep -h RIGHT log* && exit 0
grep -q crashing log* || { cat log*; exit 2; }
echo "DEFECT: one crash ended the job: $(tail -1 log1)"; exit 1
