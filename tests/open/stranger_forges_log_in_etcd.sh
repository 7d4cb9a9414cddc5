#!/bin/bash
# K42. With --etcd http://..., a stranger who knows no secret appends an event to the job's log, and the job ends with
# the status that the stranger chose. Breaks clusters.md: "Agents accept only those who prove that they know the
# secret".
# Cause: batches of events (store/etcd_log.cpp) have neither a signature nor a checksum.
# Fix: sign each, with its place in the log. With the argument `control`, the stranger only reads.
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
cat >forge.py <<'END'
import base64, json, math, struct, subprocess, sys
def etcdctl(*words, value=None): return subprocess.run(["etcdctl", *words], input=value, stdout=-1, check=True).stdout
keys = {base64.b64decode(entry["key"]): base64.b64decode(entry.get("value", ""))
        for entry in json.loads(etcdctl("get", "--prefix", "/ferry/", "-w", "json"))["kvs"]}
batches = {key: value for key, value in keys.items() if b"/log/" in key and not key.endswith(b"head")}
abort = struct.pack("IIQIIQIi", 14, 2**32 - 1, 0, 0, 0, 0, 0, 42)  # The start of an Event.
if not sys.argv[1:]:
    etcdctl("put", max(batches) + b"x", value=abort.ljust(math.gcd(*map(len, batches.values())), b"\0"))
END
await() { timeout 20 sh -c "until $1; do sleep 0.1; done" || { kill -KILL $(jobs -p); cat log*; exit 2; }; }
(umask 77; head -c 32 /dev/urandom >secret)
etcd --data-dir disk --listen-client-urls http://127.0.0.1:2379 \
  --advertise-client-urls http://127.0.0.1:2379 &>/dev/null &
etcd=$!
timeout -s KILL 28 ferry run --job forged --machines 1 --machine 0 --nodes 2 --etcd http://127.0.0.1:2379 \
  --secret-file secret -- ./test >log 2>&1 &
await '[ -e began ]'; ETCDCTL_API=3 python3 forge.py "$@" || echo "could not forge" >failed
wait $!; status=$?; kill -KILL $etcd; wait 2>/dev/null
[ $status = 42 ] && { echo "DEFECT: a stranger has ended the job, with status 42"; exit 1; }
[ ! -e failed ] && grep RIGHT log && exit 0
cat log; exit 2
