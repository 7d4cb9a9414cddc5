#!/bin/bash
# Three machines run the job's etcd. The folder becomes read-only, and one machine loses power. One more crash would end
# the log, so fences give FERRY_ERR_UNPROTECTED. Once the folder takes writes they give FERRY_OK again by themselves,
# and the job then outlives that crash.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
type etcd >/dev/null || exit 77
machines 3
mount -t tmpfs none folder || broken "there is no disk"
FERRY_EXPEL=8s start_job 3 0 --survive
await 30 'mount -o remount,ro folder' || broken "the folder stays writable"
power_off 0
says 60 1 'node 0 has been expelled' || fail "the job has not gone on"
order 1 put 2
says 60 1 'put 2, and the fence' && says 1 1 'gave FERRY_ERR_UNPROTECTED' || fail "the fence has not warned"
mount -o remount,rw folder
await 60 'echo put 3 >order-1; grep -q "put 3, and the fence gave FERRY_OK" log1' || fail "the protection is not back"
power_off 2
await 60 'echo get >order-1; grep -q "the get gave FERRY_OK and 3" log1' || fail "one crash has lost what was fenced"
