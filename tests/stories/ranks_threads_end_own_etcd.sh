#!/bin/bash
# On each of three machines a rank's pool of threads grows until `ulimit -u` refuses more. A member of the job's etcd dies
# if it is refused a thread, so the user must still have some left. The job then ends well, with all its members.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
type etcd setpriv prlimit &>/dev/null || exit 77
in_own_namespaces "$@"
user=(setpriv --reuid 47333 --regid 47333 --clear-groups unshare --user --map-current-user) # Each has its own count.
"${user[@]}" ferry --version &>/dev/null || exit 77
cat >program.c <<'END'
#include <ferry.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static void* idle(void* unused) {
  for (;;) pause();
}
int main(void) {
  ferry_segment segment;
  pthread_t thread;
  if (ferry_init() != FERRY_OK || ferry_alloc(8, NULL, &segment) > FERRY_ERR_UNPROTECTED) return 3;
  for (long threads = 0, stop = 0; !stop; usleep(100000)) {
    while (threads < 1000 && pthread_create(&thread, NULL, idle, NULL) == 0) ++threads;
    stop = access("stop", F_OK) == 0;
    printf("step %s\n", ferry_status_name(ferry_allreduce(&stop, 1, FERRY_INT64, FERRY_MAX))), fflush(stdout);
  }
  printf("end %s\n", ferry_status_name(ferry_finalize()));
}
END
compile program
count=3
machines "$count"
for ((i = 0; i < count; ++i)); do mkdir "shm$i"; done
chown -R 47333 . && chmod 700 folder
for ((i = 0; i < count; ++i)); do
  HOME=$PWD FERRY_LOG=info FERRY_SPIN=0ms ip netns exec "m$i" sh -c "mount --bind shm$i /dev/shm && exec \"\$@\"" - \
    "${user[@]}" prlimit --nproc=200 ferry run --job job --machine "$i" --machines "$count" --ranks-per-node 1 \
    --meet-in "$PWD/folder" --interface eth0 --survive -- ./program &>"log$i" </dev/null &
  launchers+=($!)
done
for ((i = 0; i < count; ++i)); do await 120 "grep -qs ^step log$i" || broken "the job did not start"; done
grep -q 'run etcd' log* || broken "the job has no etcd"
threads=$(ps -L -u 47333 --no-headers | wc -l)
((threads > count * 100)) || broken "the pools have only $threads threads"
((threads <= count * (200 - 32))) || fail "$threads threads leave none for etcd"
touch stop
for launcher in "${launchers[@]}"; do wait "$launcher" || fail "the job has not ended well"; done
! grep -q 'member of etcd has ended' log* || fail "a member has died"
