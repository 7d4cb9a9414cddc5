#!/bin/bash
# The keeper of a log in the folder is cut off, so the others append there themselves. The folder then refuses them, and
# they go back to the keeper. When it returns without their events, the keeper waits for those. But they shun the folder
# for 5 s, so a failover waits as long. With CONTROL=1 the folder loses nothing.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
ulimit -f 65536 # Too little for an etcd of the job's own.
FERRY_LOG=debug FERRY_EXPEL=5min start_job 3 2 --survive
run=$(echo folder/.ferry-*/job-job.*)
agent=$(pgrep -x ferry-agent -P "$(pgrep -of '^ferry run --job job --machine 2 ')") || broken "there is no agent"
ip link set port0 nomaster && signal_machine STOP 0 # So that it does not read the folder either.
ls -A "$run" >backup
order 1 put 2
says 60 1 'has put 2' || broken "rank 1 did not go on"
chmod 0 "$run"
ip link set port0 master hub && signal_machine CONT 0
says 30 1 'turns to the keeper' && says 30 2 'turns to the keeper' || broken "they stay in the folder"
for file in "$run"/.log-*; do ((CONTROL)) || grep -qxF "${file##*/}" backup || rm "$file"; done
chmod 700 "$run"
kill -KILL "$agent"
order 1 get
says 3 1 "the get gave" || fail "the failover waits, though the folder is back"
