#!/bin/bash
# Of four machines, three run the job's etcd, and two of those lose power together. The other ranks' collective gives up.
# The machine without a vote says why, and exits. The last member stays for the silent, and says how to end it.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
type etcd >/dev/null || exit 77
machines 4
FERRY_GIVE_UP=15s FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=8s start_job 4 0 --survive
printf 'link set port%s nomaster\n' 0 2 | ip -batch -
for m in 0 2; do signal_machine KILL "$m"; done
for m in 1 3; do order "$m" end; done
for m in 1 3; do says 90 "$m" 'has ended with FERRY_ERR' || fail "rank $m waits for good"; done
says 60 3 'waits for the silent nodes 0, 2' && says 60 3 'exits with 1$' || fail "machine 3 stays"
says 60 1 'stays until you end it' && ! grep -q 'exits with' log1 || fail "the last member does not stay and say so"
