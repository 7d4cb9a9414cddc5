#!/bin/bash
# Three nodes are nearly full, and one crashes. The survivors hold the whole segment, save it and free it. ferry_restore of
# that same segment then gives FERRY_ERR_NO_MEMORY, so a job cannot go back to its checkpoint after one crash. The save is
# unharmed. With other shapes the same steps give FERRY_ERR_UNPROTECTED and the segment.
#
# Promise: docs/faults.md, "That is enough to survive one crash, however full the nodes are". The same page says that an
# allocation fails if the mirror has no room, so this is a weak case.
#
# Cause: once the segment is freed, the shards that had no room for a mirror get an empty one, and Allocation::reserve()
# (src/lib/collectives/allocation.cpp) then insists on room for two copies.
#
# CONTROL=1: the nodes are two thirds full.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >full.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static ferry_status say(const char* what, ferry_status status) {
  if (ferry_rank() == 0) printf("%s: %s %s\n", what, ferry_status_name(status), status ? ferry_last_error() : "");
  return status;
}
int main(int argc, char** argv) {
  ferry_segment s;
  if (argc < 2 || ferry_init() || ferry_alloc((size_t)atoi(argv[1]) << 20, NULL, &s) || ferry_barrier()) return 2;
  if (ferry_rank() == ferry_size() - 1) kill(0, SIGKILL); /* Its whole node. */
  ferry_barrier();
  sleep(3);
  ferry_status status;
  while ((status = ferry_save(s, "checkpoint")) == FERRY_ERR_NOT_SAVED) {}
  say("save", status);
  say("free", ferry_free(s));
  sleep(2);
  say("restore", ferry_restore("checkpoint", &s));
  if (ferry_rank() == 0 && s.id) puts("restored");
  ferry_finalize();
}
END
compile full
FERRY_MEMORY=64MiB timeout -s KILL 90 ferry run --nodes 3 --survive -- ./full $((CONTROL ? 20 : 30)) &>log </dev/null
grep -q '^free: FERRY_OK' log || broken "the job did not get as far as the restore"
grep -qx restored log || fail "the segment that was just saved and freed cannot be restored"
