#!/bin/bash
# On each of three machines a rank raises its `ulimit -u` and uses all of it, which leaves the job's etcd as little as a
# full pids.max does. Its members would die whenever they next needed a thread, so the test kills them. They cannot start
# while the ranks take every thread that is freed. Once the ranks give some back they do, and the job ends well.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
type etcd setpriv prlimit &>/dev/null || exit 77
in_own_namespaces "$@"
user=(setpriv --reuid 47334 --regid 47334 --clear-groups unshare --user --map-current-user) # Each has its own count.
"${user[@]}" ferry --version &>/dev/null || exit 77
cat >program.c <<'END'
#include <ferry.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>
static void* idle(void* unused) {
  for (;;) pause();
}
int main(void) {
  ferry_address at = {.rank = 0};
  pthread_t pool[200];
  struct rlimit limit;
  long threads = 0, word = 42;
  if (ferry_init() || ferry_alloc(8, NULL, &at.segment) || ferry_put(at, &word, 8, NULL) || ferry_barrier()) return 3;
  getrlimit(RLIMIT_NPROC, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NPROC, &limit);
  dprintf(1, "ready\n");
  while (access("fill", F_OK)) usleep(10000);
  for (; access("release", F_OK); usleep(10000)) {
    while (threads < 200 && pthread_create(&pool[threads], NULL, idle, NULL) == 0) ++threads;
    dprintf(1, "the pool is full\n");
  }
  while (threads > 0) pthread_cancel(pool[--threads]);
  ferry_status status;
  word = 0;
  while ((status = ferry_get(&word, at, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
  dprintf(1, "the get gave %s and %ld\n", ferry_status_name(status), word);
  ferry_finalize();
}
END
compile program
machines 3
mkdir shm{0..2} && chown -R 47334 . && chmod 700 folder
for m in 0 1 2; do
  HOME=$PWD FERRY_LOG=debug FERRY_SPIN=0ms ip netns exec "m$m" sh -c "mount --bind shm$m /dev/shm && exec \"\$@\"" - \
    "${user[@]}" prlimit --nproc=200 ferry run --job job --machine "$m" --machines 3 --ranks-per-node 1 \
    --meet-in "$PWD/folder" --interface eth0 --survive -- ./program &>"log$m" </dev/null &
  launchers+=($!)
done
for m in 0 1 2; do await 120 "grep -qs ^ready log$m" || broken "the job did not start"; done
mapfile -t members < <(pgrep -x etcd)
((${#members[@]} == 3)) || broken "the job has no etcd"
for pid in "${members[@]}"; do await 60 "[[ -d /proc/$pid/cwd/etcd/member/wal ]]" || broken "a member has not begun"; done
kill -STOP "${members[@]}" # So that they die together.
touch fill
for m in 0 1 2; do await 60 "grep -q 'pool is full' log$m" || broken "the pools have not grown"; done
kill -KILL "${members[@]}"
for m in 0 1 2; do await 60 "grep -q 'start.* its member of etcd again' log$m" || fail "machine $m has not tried"; done
touch release
for m in 0 1 2; do
  await 120 "[[ ! -e /proc/${launchers[m]}/cwd ]]" && wait "${launchers[m]}" || fail "the job has not ended well"
  grep -q 'the get gave FERRY_OK and 42' "log$m" || fail "the word is lost"
done
