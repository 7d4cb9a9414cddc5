#!/bin/bash
# Machine 2 freezes, gets Ctrl-C, and is replaced. When it wakes, its launcher ends alone: the job goes on, and keeps its files.
# With CONTROL=1 nobody presses Ctrl-C.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
machines 4
compile steps
export FERRY_EXPEL=5s
launchers=()
launch() {
  ip netns exec "m$1" env --default-signal=INT ferry run --job job --machines 3 --meet-in folder --interface eth0 \
    --survive "${@:2}" -- ./steps >>log 2>&1 </dev/null &
  launchers+=($!)
}
for m in 0 1 2; do launch "$m" --machine "$m"; done
await 60 "grep -q 'a job begins' log" || broken "the job did not begin"
ip link set port2 nomaster
mapfile -t frozen < <(ip netns pids m2)
kill -STOP "${frozen[@]}"
((CONTROL)) || kill -INT "${launchers[2]}"
await 60 "grep -q 'node 2 has been expelled' log" || broken "the machine was not expelled"
launch 3 --machine 2 --rejoin
await 60 "grep -q 'rank 2 has joined' log" || broken "the machine was not replaced"
ip link set port2 master hub
kill -CONT "${frozen[@]}"
((CONTROL)) || wait "${launchers[2]}"
compgen -G 'folder/.ferry-*/job-*' >/dev/null || fail "the job's files have gone"
touch stop
for m in 0 1 3; do wait "${launchers[m]}" || fail "the job has ended with $?"; done
