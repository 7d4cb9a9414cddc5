#!/bin/bash
# A second job of a fixed size is started under the name of one that runs. It leaves the first one's files alone, which
# hold its event log. CONTROL=1: it has another name.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 2
for m in 0 1; do boot $m 2 --machine $m; done
says "a job begins" || broken "the job does not start"
runs=(folder/.ferry-*/job-job.*)
touch "${runs[0]}/.witness" || broken "the job has no folder" # The job may put its own files back.
name=job
((!CONTROL)) || name=other
second=(ferry run --job "$name" --machines 2 --meet-in folder --interface eth0 --start-timeout 60s)
ip netns exec m1 "${second[@]}" --machine 1 -- true &>log3 </dev/null &
ip netns exec m0 "${second[@]}" --machine 0 -- true &>log2 </dev/null
wait $!
[[ -e ${runs[0]}/.witness ]] || fail "the files of a job that runs have been removed"
finish 0 1
