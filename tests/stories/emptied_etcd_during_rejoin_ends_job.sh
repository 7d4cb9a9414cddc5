#!/bin/bash
# One of three machines loses power. Its replacement has found the job but read nothing of the log, when the etcd of
# --etcd comes back empty. A proxy lets the others put back the log's head, and only later its events. The replacement
# must not write in between: it joins, and the job finishes.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
cat >proxy.py <<'END'
import base64, etcd_proxy, os, re
def holding(kind, words, key_pattern):
    def passed(data):
        keys = map(base64.b64decode, re.findall(rb'"key":"([^"]*)"', data))
        if not (os.path.exists(f"hold-{kind}") and words in data and any(re.search(key_pattern, key) for key in keys)):
            return data
        open(f"held-{kind}", "w").close()
        return b""
    return passed
reads, batches = holding("reads", b"range_end", rb"/log/$"), holding("batches", b"request_put", rb"/log/(?!head)")
etcd_proxy.serve(lambda address: (reads if address == "192.0.2.4" else batches, bytes))
END
machines 4
compile steps
start_etcd disk0
PYTHONPATH=${support:?} python3 proxy.py &
place[1]=http://192.0.2.254:2000
for m in 0 1 2; do boot "$m" 3 --machine "$m"; done
says 'a job begins' || broken "the job did not start"
ip link set port1 nomaster && crash 1
touch hold-reads
boot 3 3 --machine 1 --rejoin
await 60 '[ -e held-reads ]' || broken "the replacement has not asked for the log"
crash_etcd
touch hold-batches
start_etcd disk1
await 60 '[ -e held-batches ]' || broken "nobody puts the log back"
rm hold-reads
sleep 4
rm hold-batches
await 60 'grep -qs "node 1: serving" log3' || fail "the replacement has not joined"
finish 0 2
