#!/bin/bash
# Both ranks of a job on two machines are killed. While their heirs run, the etcd of --etcd goes for good. The heirs exit, but the
# launchers are still there after five times FERRY_GIVE_UP. With CONTROL=1 etcd lives.
# Cause: a launcher stays while the log shows that a node expects an heir. See journal/bugs/short_give_up_takes_memory.md.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
cat >heir.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved) dprintf(1, "an heir has come\n");
  while (saved && access("go", F_OK)) usleep(20000);
  if (ferry_admit(NULL, 0, NULL, 0) || ferry_barrier()) return 2;
  raise(SIGKILL);
}
END
compile heir
machines 2
start_etcd disk
for m in 0 1; do
  {
    FERRY_LEASE=1s FERRY_GIVE_UP=4s ip netns exec "m$m" unshare --pid --fork --mount-proc ferry run --job job \
      --machine "$m" --machines 2 --interface eth0 "${store[@]}" --survive -- ./heir
    echo "the launcher exits with $?"
  } &>"log$m" </dev/null &
done
says 90 0 'an heir has come' && says 30 1 'an heir has come' || broken "there are no heirs"
((CONTROL)) || kill_etcd
touch go
says 30 0 'cannot go on' && says 30 1 'cannot go on' || broken "the heirs have not ended"
says 20 0 'exits with' && says 20 1 'exits with' || fail "the launchers stay"
