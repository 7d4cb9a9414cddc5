#!/bin/bash
# All five members of a job's etcd are killed. One has been given an old copy of its disk, and one an empty disk. Only the
# other three are started again. The job has forgotten nothing, and then outlives the crash of the word's machine.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
type etcd &>/dev/null || exit 77
in_own_namespaces "$@"
machines 5
FERRY_LOG=info start_job 5 4 --survive
for m in {0..4}; do
  launchers[m]=$(pgrep -P "$(pgrep -of "^unshare .* --machine $m ")")
  members[m]=$(pgrep -x etcd -P "${launchers[m]}") || broken "machine $m has no member"
  disks[m]=$(readlink "/proc/${members[m]}/cwd")/etcd
  await 60 "[[ -d ${disks[m]}/member/wal ]]" || broken "member $m has not begun"
done
kill -STOP "${members[3]}" && cp -a --sparse=always "${disks[3]}" backup && kill -CONT "${members[3]}" || broken "no backup"
order 0 put 2
says 60 0 'has put 2, and the fence gave FERRY_OK' && appends || broken "the job does not work"
kill -STOP "${members[@]}"
rm -r "${disks[3]}" "${disks[4]}" && cp -a --sparse=always backup "${disks[3]}" || broken "the disks are as they were"
kill -KILL "${members[@]}"
for m in 0 1 2; do await 60 "pgrep -x etcd -P ${launchers[m]} | grep -qvx ${members[m]}" || fail "member $m stays down"; done
power_off 4
order 0 get
says 90 0 'the get gave FERRY_OK and 2' || fail "the job has not gone on"
! grep -q 'started its member of etcd again' log[34] || fail "a member that has forgotten was started again"
