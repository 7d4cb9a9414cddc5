#!/bin/bash
# Both ranks of a job on two machines are killed. Rank 1's heir takes longer than FERRY_GIVE_UP to start, and as long
# again before it reads. The launchers keep it and the memory until it is done. (CONTROL=1: it is quick.)
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
cat >heir.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  ferry_segment s;
  const ferry_saved* saved;
  int64_t word = 42;
  const int delay = argc == 2 && !access("has-run", F_OK) ? atoi(argv[1]) : 0;
  sleep(delay);
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved) {
    if (ferry_saved_restore(saved, 0, &s)) return 2;
    sleep(delay);
    word = 0;
    const ferry_status status = ferry_get(&word, (ferry_address){s, 0, 0}, 8, NULL);
    return dprintf(1, "the heir has read %ld, %s\n", word, ferry_status_name(status)) < 0;
  }
  if (ferry_alloc(8, NULL, &s) || ferry_admit(&s, 1, &word, 8)) return 2;
  if (ferry_put((ferry_address){s, 0, 0}, &word, 8, NULL) || !fopen("has-run", "w") || ferry_barrier()) return 2;
  dprintf(1, "fenced\n");
  while (access("die", F_OK)) usleep(20000);
  raise(SIGKILL);
}
END
compile heir
machines 2
for m in 0 1; do
  {
    FERRY_LEASE=500ms FERRY_GIVE_UP=4s ip netns exec "m$m" unshare --pid --fork --mount-proc ferry run --job job \
      --machine "$m" --machines 2 --interface eth0 "${store[@]}" --survive -- ./heir $((CONTROL ? 0 : 9 * m))
    echo "the launcher exits with $?"
  } &>"log$m" </dev/null &
done
says 60 0 fenced && says 60 1 fenced || broken "nothing was fenced"
touch die
says 90 1 'exits with' && says 60 0 'exits with' || fail "the job has not ended"
grep -q 'the heir has read 42, FERRY_OK' log1 || fail "the job has ended before its heir had read"
