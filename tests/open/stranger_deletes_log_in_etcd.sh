#!/bin/bash
# K42's rest. With --etcd http://..., a stranger who knows no secret deletes the job's log and compacts etcd, while no
# launcher can reach it. The job ends. So it does if that is done twice in a row, since a launcher does not watch
# while it puts the log back.
# Cause: that is all that a launcher sees of a job that has ended without it, and such a job must stay ended.
# Give etcd passwords or certificates. With the argument `control`, the stranger only reads.
[ -n "$IN_NAMESPACE" ] || { unshare -n true || exit 2; IN_NAMESPACE=1 exec unshare -n "$0" "$@"; }
ip link set lo up || exit 2
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  if (ferry_init()) return 2;
  fclose(fopen("began", "w")), sleep(6);
  if (ferry_barrier() == FERRY_OK) dprintf(1, "RIGHT: the job has run to its end\n");
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
await() { timeout 20 sh -c "until $1; do sleep 0.1; done" || { kill -KILL $(jobs -p); cat log*; exit 2; }; }
(umask 77; head -c 32 /dev/urandom >secret)
etcd --data-dir disk --listen-client-urls http://127.0.0.1:2379,http://127.0.0.1:2389 \
  --advertise-client-urls http://127.0.0.1:2379 &>/dev/null &
etcd=$!
timeout -s KILL 28 ferry run --job deleted --machines 1 --machine 0 --nodes 2 --etcd http://127.0.0.1:2379 \
  --secret-file secret -- ./test >log 2>&1 &
await '[ -e began ]'; verb=del; [ $# = 0 ] || verb=get
export ETCDCTL_API=3 ETCDCTL_ENDPOINTS=http://127.0.0.1:2389
nft 'table ip cut { chain in { type filter hook input priority 0; tcp sport 2379 drop; }; }' || touch failed
etcdctl $verb --prefix /ferry/ >/dev/null || touch failed
etcdctl compact "$(etcdctl put other key -w fields | sed -n 's/"Revision" : //p')" >/dev/null || touch failed
sleep 5
nft delete table ip cut
wait $!; status=$?; kill -KILL $etcd; wait 2>/dev/null
[ -e failed ] && exit 2
[ $status = 0 ] && grep RIGHT log && exit 0
cat log
[ $status = 1 ] && { echo "DEFECT: a stranger has ended the job"; exit 1; }
exit 2
