#!/bin/bash
# While the agent of its node is stopped, a rank scatters sums into a neighbour's unmirrored memory. That goes through shared
# memory, so it succeeds, and the sums are there.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
int main(void) {
  ferry_segment segment;
  const ferry_alloc_options options = {.unmirrored = 1};
  if (ferry_init() || ferry_alloc(1 << 20, &options, &segment)) return 2;
  if (ferry_rank() == 0) {
    const int ranks[] = {1, 1, 1};
    const size_t offsets[] = {0, 800000, 0};
    int64_t terms[] = {1, 2, 4}, *words;
    int agent;
    if (ferry_pointer((ferry_address){segment, 1, 0}, (void**)&words)) return 2;
    if (fscanf(popen("pgrep -g 0 -x ferry-agent", "r"), "%d", &agent) != 1 || kill(agent, SIGSTOP)) return 2;
    ferry_status status = FERRY_OK;
    for (int i = 0; i < 1000 && !status; ++i)
      status = ferry_scatter_accumulate((ferry_addresses){segment, ranks, offsets, 3}, terms, FERRY_INT64, NULL);
    dprintf(1, "gave %s %ld %ld\n", ferry_status_name(status), words[0], words[100000]);
    kill(agent, SIGCONT);
  }
  return ferry_finalize();
}
END
compile test
timeout -s KILL 120 ferry run --nodes 1 --ranks-per-node 2 -- ./test >log 2>&1 </dev/null || broken "the job failed"
grep -q 'gave FERRY_OK 5000 2000' log || fail "the scatter waited for the agent"
