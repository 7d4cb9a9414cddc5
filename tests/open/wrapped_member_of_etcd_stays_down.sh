#!/bin/bash
# `etcd` is a script that runs the real one without exec. The three scripts are killed, and their members live on without their
# doors. Those that are started again wait for the old ones' locks, so the next failover never comes. (CONTROL=1: it uses exec.)
# Cause: the launcher knows only its child. It could end that child's whole group before it starts another.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
type etcd &>/dev/null || exit 77
in_own_namespaces "$@"
machines 3
mkdir bin && printf '#!/bin/sh\n%s %s "$@"\n' "$( ((!CONTROL)) || echo exec)" "$(type -p etcd)" >bin/etcd && chmod +x bin/etcd
PATH=$PWD/bin:$PATH FERRY_LOG=info start_job 3 1 --survive
for m in 0 1 2; do
  members[m]=$(pgrep -x etcd -P "$(pgrep -P "$(pgrep -of "^unshare .* --machine $m ")")") &&
    await 60 "[[ -d /proc/${members[m]}/cwd/etcd/member/wal ]]" || broken "machine $m has no member"
done
kill -KILL "${members[@]}"
for m in 0 1 2; do says 60 $m 'started its member of etcd again' || broken "machine $m has not tried"; done
power_off 1
order 0 get
says 40 0 'the get gave FERRY_OK and 1' || fail "there is no failover"
