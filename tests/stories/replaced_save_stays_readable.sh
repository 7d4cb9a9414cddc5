#!/bin/bash
# The first rank dies in a save's last step, after the commit. The survivors must remove the earlier save, so that a
# handle to it gives FERRY_ERR_DISK. CONTROL=1 lets the rank live.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#define _GNU_SOURCE
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
static int doomed;
/* Rank 0 dies as it is about to give up the earlier save. */
int renameat(int in, const char* from, int into, const char* to) {
  if (doomed && strstr(to, ".discarded")) raise(SIGKILL);
  return renameat2(in, from, into, to, 0);
}
int main(void) {
  ferry_segment s;
  const ferry_saved *old, *newest;
  int64_t version = 1, word;
  if (ferry_init() || ferry_alloc(8, NULL, &s) || ferry_save_all(&s, 1, &version, 8, "saves")) return 2;
  if (ferry_saved_open("saves", 0, &old)) return 2;
  doomed = ferry_rank() == 0 && !atoi(getenv("CONTROL")), version = 2;
  if (ferry_save_all(&s, 1, &version, 8, "saves") != (atoi(getenv("CONTROL")) ? FERRY_OK : FERRY_ERR_RANKS_FAILED)) return 2;
  if (ferry_saved_open("saves", 0, &newest) || *(const int64_t*)newest->state != 2) return 2;
  if (ferry_rank() == 1) printf("%s\n", ferry_status_name(ferry_saved_read(old, 0, 1, 0, &word, 8)));
  fflush(stdout);
  ferry_finalize();
}
END
compile test
timeout -s KILL 60 ferry run --nodes 3 --survive -- ./test >result 2>log
read -r status <result || { cat log; echo "the set-up did not work"; exit 2; }
echo "after a later save had replaced it, a read of the earlier one gave $status; the folder holds $(ls saves)"
[ "$status" = FERRY_ERR_DISK ]
