#!/bin/bash
# older_folder.sh FERRY WORD_PROGRAM STORY: the folder that holds the job's log comes back in an older state.
#   outage       Two healthy machines are without it for 3 s first. The job goes on.
#   expulsion    It has just what a machine knows that was paused and expelled. That one wakes before the other can put
#                back the rest, and must not read its old copy.
#   short_pause  One of three machines is paused for about 1 s. The others take over its memory, fence writes, and crash
#                as the folder goes back. It must not put back what it knows, and read its old copy.
#   gone         One of two machines crashes as the folder goes back. The other waits for the operator's word.
#   rejoin       The last machine is paused. A --rejoin must not end the job that it then goes on with.
#   sleeper      One of three machines is paused through a --rejoin, and expelled. When it wakes, only the new launcher can
#                tell it what the folder has lost, and cannot put that back yet. It must not read its old copy.
set -eu
if [ $# = 3 ]; then
  unshare --map-root-user -npf --mount-proc true || exit 77
  exec unshare --map-root-user -npf --kill-child --mount-proc "$0" "$@" inside
fi
ferry=$1 word=$2 launchers=()
ip link set lo up
mount -t tmpfs shm /dev/shm
work=$(mktemp -d)
cd "$work"
trap 'tail -n 20 output-*; rm -rf "$work" || rm -rf "$work"' EXIT
mkdir folder

# Permissions stand for the outage. Root's right to pass over them is left only to the machine that is $privileged.
start() { # INDEX MACHINE [OPTION...]
  local rights=(setpriv --bounding-set '-dac_override,-dac_read_search')
  [ "$2" != "${privileged-}" ] || rights=()
  "${rights[@]}" env PATH=/nowhere "$ferry" run --meet-in "$work/folder" --interface lo --job job --machine "$2" \
    --survive --pid-file "pids-$1" "${@:3}" -- "$word" 0 &>"output-$1" &
  launchers[$1]=$!
}
start_all() { # MACHINES [OPTION...]
  for ((machine = 0; machine < $1; ++machine)); do start "$machine" "$machine" --machines "$@"; done
  for ((machine = 0; machine < $1; ++machine)); do await 30 "$machine" started; done
  run=$(echo folder/.ferry-*/job-job.*)
}
await() { timeout "$1" sh -c "until grep -Eqs '$3' output-$2; do sleep 0.01; done"; }
never() { if await "$@"; then echo "machine $2 has said: $3" && exit 1; fi; }
processes_of() { echo "${launchers[$1]}" && grep -o '"group": *[0-9]*' "pids-$1" | sed 's/.*: */-/'; }
signal() { # SIGNAL INDEX...
  local all
  mapfile -t all < <(for index in "${@:2}"; do processes_of "$index"; done)
  kill "-$1" -- "${all[@]}"
}
back_up() { touch go && await 30 0 ready && await 30 1 ready && sleep 1 && cp -a "$run" backup; }
add_events() { "$ferry" drain job "$1" --force --no-wait && "$ferry" drain job "$1" --undo; }
go_back() {
  local newer
  mapfile -t newer < <(comm -23 <(ls -A "$run") <(ls -A backup))
  (cd "$run" && rm -- "${newer[@]}")
}

case $3 in
  outage)
    start_all 2
    back_up
    add_events 1
    sleep 1
    chmod 0 "$run"
    sleep 3
    go_back
    chmod 700 "$run"
    sleep 5
    for rank in 0 1; do echo get >order-$rank; done
    for machine in 0 1; do await 10 $machine "the get gave FERRY_OK and 1"; done
    grep -q "have been put back" output-*
    for rank in 0 1; do echo end >order-$rank; done
    for launcher in "${launchers[@]}"; do wait "$launcher"; done
    ;;
  expulsion)
    export FERRY_EXPEL=3s
    privileged=0
    start_all 2 --nodes 2
    back_up
    signal STOP 0
    await 40 1 "node 0 has been expelled"
    sleep 3
    echo put 2 >order-2
    await 30 1 "the fence gave FERRY_OK"
    chmod 0 "$run"
    sleep 3
    go_back
    signal CONT 0
    sleep 1
    echo get >order-0
    never 30 0 "the get gave FERRY_OK"
    chmod 700 "$run"
    await 30 0 "has been expelled"
    echo get >order-2
    await 30 1 "the get gave FERRY_OK and 2"
    never 1 0 "the get gave FERRY_OK"
    ;;
  short_pause)
    export FERRY_EXPEL=9s
    start_all 3
    signal STOP 0 # From now on the others write to the folder themselves.
    sleep 6
    signal CONT 0
    sleep 3
    back_up
    add_events 2
    sleep 3
    signal STOP 0
    for value in 2 3 4 5; do # The first still reaches the paused agent.
      echo put $value >order-1
      await 30 1 "put $value, and the fence gave FERRY_OK"
    done
    signal KILL 1 2
    go_back
    signal CONT 0
    sleep 5
    echo get >order-0
    never 50 0 "the get gave FERRY_OK|have been put back"
    await 1 0 "waits for what others know \(machines 1, 2\)"
    ;;
  gone)
    start_all 2
    back_up
    add_events 1
    sleep 1
    signal STOP 0
    go_back
    signal KILL 0
    await 30 1 "waits for what others know \(machines 0\)"
    "$ferry" drain job 0 --gone
    echo get >order-1
    await 30 1 "the get gave FERRY_OK and 1"
    ;;
  rejoin)
    export FERRY_EXPEL=3s
    start_all 2 --nodes 2
    back_up
    signal KILL 1
    await 30 0 "node 3 has been expelled"
    sleep 2
    signal STOP 0
    start 2 0 --machines 2 --nodes 2 --rejoin --start-timeout 15s
    await 60 2 "could not rejoin"
    never 1 2 "no rank survived"
    go_back
    signal CONT 0
    echo get >order-0
    await 30 0 "the get gave FERRY_OK and 1"
    ;;
  sleeper)
    export FERRY_EXPEL=3s
    privileged=0
    start_all 3
    back_up
    kill -KILL -- "$(processes_of 2 | tail -n 1)"
    wait "${launchers[2]}" || true
    echo put 1 >order-1
    await 30 1 "put 1, and the fence gave FERRY_OK"
    rm -r backup && back_up
    signal STOP 0
    start 3 2 --machines 3 --rejoin
    for value in 2 3 4 5; do
      echo put $value >order-1
      await 60 1 "put $value, and the fence gave FERRY_OK"
    done
    await 60 1 "node 0 has been expelled"
    chmod 0 "$run"
    signal STOP 1
    sleep 3
    go_back
    signal CONT 0
    echo get >order-0
    await 60 0 "the get gave|waits for what others know \(machines 2\)"
    never 1 0 "the get gave"
    chmod 700 "$run"
    signal CONT 1
    await 60 0 "the get gave FERRY_ERR_EXPELLED"
    ;;
  *) exit 2 ;;
esac
