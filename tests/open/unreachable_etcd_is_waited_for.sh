#!/bin/bash
# The etcd of --etcd is killed, and then the ranks finalise. Fifteen times FERRY_EXPEL later they and their launcher still wait, as they would
# for good. The job ends well once etcd is back.
# Cause: the end of a job is an event in its log, and a launcher cannot tell an etcd that has gone from one that is being mended.
# Fix: none that loses no data. With the argument `control`, etcd is back at once.
if [ -z "${INSIDE:-}" ]; then
  command -v etcd >/dev/null && unshare --map-root-user --net true || exit 2
  INSIDE=1 exec unshare --map-root-user --net "$0" "$@"
fi
dir=$(mktemp -d); cd "$dir" || exit 2
trap 'kill -9 $(jobs -pr) 2>/dev/null; wait 2>/dev/null; rm -rf "$dir"' EXIT
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  if (ferry_init() || ferry_barrier()) return 2;
  dprintf(1, "rank is ready\n");
  while (access("go", F_OK)) usleep(20000);
  return ferry_finalize() != FERRY_OK;
}
END
ip link set lo up && cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
await() { timeout "$1" sh -c "until grep -qs '$2' log; do sleep 0.05; done"; }
give_up() { cat log; exit 2; }
url=http://127.0.0.1:2379
start_etcd() { etcd --data-dir disk --listen-client-urls $url --advertise-client-urls $url &>/dev/null & etcd=$!; }

(umask 77; head -c 32 /dev/urandom >secret)
start_etcd
export FERRY_LEASE=500ms FERRY_EXPEL=1s
(timeout -s KILL 100 ferry run --job job --machines 1 --machine 0 --nodes 2 --survive --etcd $url --secret-file secret -- ./test
 echo "launcher has exited with $?") &>log &
await 60 "rank is ready" || give_up
kill -9 $etcd; wait $etcd 2>/dev/null
touch go
[ $# = 0 ] || start_etcd
await 15 "launcher has exited" && cat log && exit 0
start_etcd
await 60 "launcher has exited with 0" || give_up
cat log
echo "DEFECT: the launcher waited for 15 times FERRY_EXPEL, and ended only when etcd was back"
exit 1
