#!/bin/bash
# Rank 0's newcomer computes another state than the others, and passes it to an entry point or a save. It must fail alone, and be told
# where it differs. The others hear of that as of any failure, and the save has their state.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <fcntl.h>
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  char state[8] = {0};
  const ferry_saved* saved;
  if (access("came", F_OK) == 0) return 0;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  const int is_new = saved != NULL, saves = argv[1][0] == 's';
  if (ferry_admit(NULL, 0, state, sizeof state)) return 2;
  if (!is_new && ferry_rank() == 0) raise(SIGKILL);
  if (!is_new) do ferry_admit(NULL, 0, state, sizeof state), usleep(10000); while (ferry_rank_failed(0));
  close(open("came", O_CREAT | O_WRONLY, 0600));
  state[5] = is_new ? 2 : 1;
  const ferry_status status = saves ? ferry_save_all(NULL, 0, state, sizeof state, "save") : ferry_admit(NULL, 0, state, sizeof state);
  if (is_new) return dprintf(1, "%s\n", ferry_last_error()), 0;
  if (status != (saves ? FERRY_ERR_NOT_SAVED : FERRY_ERR_RANKS_FAILED) || !ferry_rank_failed(0)) return 3;
  if (ferry_save_all(NULL, 0, state, sizeof state, "save") || ferry_saved_open("save", 0, &saved)) return 4;
  if (((const char*)saved->state)[5] == 1) dprintf(1, "finished\n");
  return ferry_finalize();
}
END
compile test
for call in admit save; do
  rm -rf came save
  FERRY_INPUTS=none timeout -k 5 60 ferry run --nodes 3 --survive -- ./test $call &>log </dev/null
  (($(grep -c ^finished log) == 2)) || fail "a newcomer's state in $call has ended the others"
  grep -q 'rank 0 differs from that of rank 1 in byte 5.*goes on without this rank' log || fail "the rank and the byte are not named"
done
