#!/bin/bash
# The disk that holds the program hangs, and a rank dies. The job's log is in its own etcd, so it must still outlive a
# machine. The rank must come back with the disk, and a launcher must obey a warning without it. With CONTROL=1 no rank dies.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd bindfs &>/dev/null && [[ -w /dev/fuse ]] || exit 77
machines 5
mkdir disk home
bindfs -f disk home &
server=$!
trap 'kill -CONT $server' EXIT
await 10 'mountpoint -q home' || exit 77
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment sums;
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &sums) : ferry_alloc(8, NULL, &sums)) return 2;
  dprintf(1, "pid %d\n", getpid());
  for (int64_t one = 1;; usleep(100000)) {
    ferry_admit(&sums, 1, NULL, 0);
    for (int rank = 0; rank < ferry_size(); ++rank)
      ferry_accumulate((ferry_address){sums, rank, 0}, &one, 8, FERRY_INT64, NULL, NULL);
    const ferry_status status = ferry_barrier();
    if (status == FERRY_OK || status == FERRY_ERR_UNPROTECTED) dprintf(1, "step\n");
  }
}
END
compile test
echo 'exec /run/scene/test' >disk/start.sh # The ranks themselves need nothing more from that disk.
program=(bash /run/scene/home/start.sh)
export FERRY_EXPEL=4s
for m in 0 1 2 3 4; do boot "$m" 5..5 --machine "$m" --ranks-per-node 2; done
says step 0 || broken "the job did not start"
repaired 0
goes_on() { await 60 "((\$(grep -c step log0) > $(grep -c step log0) + 10))"; }

# hang_and_kill MACHINE: one of its ranks.
hang_and_kill() {
  kill -STOP "$server"
  ((CONTROL)) || kill -KILL "$(grep -m 1 ^pid "log$1" | cut -d ' ' -f 2)"
  ((CONTROL)) || says 'was killed by signal' "$1" || broken "the death goes unnoticed"
  goes_on || fail "the job does not outlive the rank"
}

hang_and_kill 1
ip link set port4 nomaster && crash 4
goes_on || fail "the job does not outlive the machine"
kill -CONT "$server"
((CONTROL)) || says 'has joined the job' 1 || fail "the rank does not come back with the disk"
goes_on || fail "the job does not go on with its newcomer"

hang_and_kill 2
kill -TERM "${launchers[2]}"
says 'nothing is left here' 2 || fail "the launcher ignores its warning"
goes_on || fail "the job does not outlive the warning"
