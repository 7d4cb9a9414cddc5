#!/bin/bash
# A proxy before the etcd of --etcd holds back a write of machine 1, while machine 0 appends. Then etcd is restored from
# an earlier backup, and gets that write first. It must not take the place of what was lost: the job finishes.
# With the argument `late`, the backup is made while the write is being held.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
cat >proxy.py <<'END'
import etcd_proxy, os
def filter_that(may_hold):
    held = bytearray()
    def passed(data):
        if may_hold and (held or b"/kv/txn" in data and os.path.exists("hold")):
            held.extend(data)
            if held.endswith(b"}"):
                with open("held", "xb") as file:
                    file.write(held.partition(b"\r\n\r\n")[2])
        elif not os.path.exists("closed") and not (may_hold and os.path.exists("held")):
            return data
        return b""
    return passed
etcd_proxy.serve(lambda address: (filter_that(address == "192.0.2.2"), filter_that(False)))
END
back_up() { etcdctl snapshot save snapshot && etcdctl snapshot restore snapshot --data-dir backup; } &>/dev/null
machines 3
start_etcd disk
PYTHONPATH=$support python3 proxy.py &
store[1]=http://192.0.2.254:2000
start_job 3 0 --survive
[[ ${1:-} == late ]] || back_up || broken "there is no backup"
touch hold
on_machine 1 pkill -KILL -x word
await 30 '[ -s held ]' || broken "no write was held"
[[ ${1:-} != late ]] || back_up || broken "there is no backup"
on_machine 0 ferry drain job 2 --force --no-wait || broken "machine 0 has appended nothing"
touch closed
kill_etcd
start_etcd backup
((CONTROL)) || curl --silent --data @held "$etcd_url/v3/kv/txn" | grep -q header || broken "etcd did not get the write"
rm hold held closed
ends_well 0 2 || fail "the late write has ended the job"
