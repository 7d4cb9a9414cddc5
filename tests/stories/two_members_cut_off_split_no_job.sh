#!/bin/bash
# Of four machines, three run the job's etcd. Two of those cannot write to the folder, and are cut off together. They go on,
# and change a word. The others cannot tell that from their death, and must not serve their own copy of it.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
type etcd >/dev/null || exit 77
machines 4
mount --bind folder folder
FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=4s start_job 4 0 --survive
for m in 0 2; do on_machine "$m" mount -o remount,bind,ro /run/scene/folder || broken "the folder stays writable"; done
ip link add side type bridge && ip link set side up
printf 'link set port%s master side\n' 0 2 | ip -batch -
says 60 0 'node 1 has been expelled' || broken "the two members have not gone on"
order 0 put 2
says 60 0 'has put 2' || broken "the word has not been changed"
order 1 get
! says 25 1 'the get gave FERRY_OK' || fail "there are two jobs"
