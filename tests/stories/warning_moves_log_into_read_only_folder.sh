#!/bin/bash
# Three machines run the job's etcd, and the folder is read-only. One is warned, and loses power 5 s later. The log must
# stay in etcd, which still has a majority, so that the others go on. Their fences warn that it needs them both.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
type etcd >/dev/null || exit 77
machines 3
mount -t tmpfs none folder || broken "there is no disk"
FERRY_EXPEL=8s start_job 3 0 --survive
await 30 'mount -o remount,ro folder' || broken "the folder stays writable"
on_machine 2 kill -TERM 1 || broken "there was no warning"
sleep 5
power_off 2
await 60 'echo put 2 >order-0; grep -q "the fence gave FERRY_ERR_UNPROTECTED" log0' || fail "no fence has warned"
appends || fail "the log takes no event"
