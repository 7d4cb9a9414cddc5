#!/bin/bash
# Only rank 0 has a part in a save, and it dies. The others go on as a group, and must be able to save to that path:
# where they took part in the save, and where they have loaded it since. CONTROL=1 gives them parts too.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
static void save(ferry_segment segment, const char* path) {
  ferry_status status = ferry_save(segment, path);
  if (status == FERRY_ERR_NOT_SAVED) status = ferry_save(segment, path);
  if (ferry_rank() == 1) printf("%s: %s\n", path, ferry_status_name(status)), fflush(stdout);
}
int main(void) {
  const int ranks[] = {0, 1, 2}, control = atoi(getenv("CONTROL"));
  ferry_segment all, first, rest;
  if (ferry_init() || ferry_alloc(ferry_rank() == 0 || control ? 8 : 0, NULL, &all)) return 2;
  if (ferry_rank() == 0 || control)
    if (ferry_alloc_group(ranks, control ? 3 : 1, 8, NULL, &first) || ferry_save(first, "loaded") ||
        ferry_save(first, "unseen"))
      return 2;
  if (ferry_save(all, "joint")) return 2;
  ferry_status status = ferry_barrier();
  if (ferry_rank() == 0) raise(SIGKILL);
  if (status == FERRY_OK) ferry_barrier();
  if (ferry_restore("loaded", &first) || ferry_alloc_group(ranks + 1, 2, 8, NULL, &rest)) return 2;
  save(rest, "joint"), save(rest, "loaded"), save(rest, "unseen");
  ferry_finalize();
}
END
compile test
timeout -s KILL 100 ferry run --nodes 3 --survive -- ./test &>log </dev/null
grep -q unseen: log || broken "the job did not get to its end"
grep -q "joint: FERRY_OK" log && grep -q "loaded: FERRY_OK" log || fail "the survivors cannot save"
((CONTROL)) || grep -q "unseen: FERRY_ERR_DISK" log || fail "they have replaced a save that they know nothing of"
