#!/bin/bash
# Both ranks of a job are killed in its third step: in turn, so that a newcomer waits already, or together. No node has crashed. Each
# rank's heir must find that step's state and the word that was fenced last, even in a segment that was sealed at the entry point,
# has been a pool's output since, or is in a phase. It may neither write nor go on.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >last.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_tasks pool;
  const ferry_saved* saved;
  int64_t word = 42, step = 0;
  if (argc != 2 || ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved) {
    word = 0, step = *(const int64_t*)saved->state;
    if (ferry_saved_restore(saved, 0, &s) || !ferry_rank_dead(ferry_rank())) return 2;
    const ferry_status status = ferry_get(&word, (ferry_address){s, 0, 0}, 8, NULL);
    dprintf(1, "step %ld has %ld, %s\n", step, word, ferry_status_name(status));
    ferry_rank() == 0 ? ferry_admit(&s, 1, &step, 8) : ferry_accumulate((ferry_address){s, 0, 0}, &step, 8, FERRY_INT64, NULL, NULL);
    return dprintf(1, "an heir goes on\n");
  }
  const int in_turn = !strcmp(argv[1], "in_turn"), sealed = !strcmp(argv[1], "sealed");
  while (step < 3) {
    if ((step++ > 0 && ferry_free(s)) || ferry_alloc(8, NULL, &s) || (sealed && ferry_seal(s))) return 2;
    if (ferry_admit(&s, 1, &step, 8)) return 2;
  }
  if (!strcmp(argv[1], "after_pool") && (ferry_tasks_begin(0, &s, 1, &pool) || ferry_tasks_end(pool))) return 2;
  if ((!strcmp(argv[1], "in_phase") && ferry_accumulate_begin(s)) || (sealed && ferry_unseal(s))) return 2;
  if (in_turn && !ferry_barrier() && ferry_rank() == 1) raise(SIGKILL);
  if (in_turn) ferry_barrier(), sleep(1);
  if (ferry_rank() == 0) ferry_accumulate((ferry_address){s, 0, 0}, &word, 8, FERRY_INT64, NULL, NULL);
  ferry_barrier();
  dprintf(1, "fenced\n");
  raise(SIGKILL);
}
END
compile last
for way in in_turn together sealed after_pool in_phase; do
  timeout -s INT -k 5 100 ferry run --nodes 2 --survive -- ./last $way >log 2>&1 </dev/null
  status=$?
  grep -q fenced log || broken "nothing was fenced"
  found="42, FERRY_OK"
  (($(grep -cx "step 3 has $found" log) == 2)) || fail "$way: the heirs have not found $found"
  ! grep -q "goes on" log || fail "$way: an heir has gone on"
  ((status == 1)) || fail "$way: a job without survivors has ended with $status"
done
