#!/bin/bash
# power_cuts.sh FERRY RANK_PROGRAM STORY: three machines run etcd.
#   in_turn        Two lose power in turn, within FERRY_EXPEL, and the first goes on.
#   after_the_repair  The same, but the second goes as soon as all memory has two copies again.
#   slow_folder    The same, while each sync in the folder takes three leases. $SLOW_SYNCS is the library for that.
#   fourth_machine The same with a spare, whose repair ends first. The second goes after a fence. It runs word.c.
#   without_etcd   The same, but the fourth machine has no etcd.
#   spare_steps_in The same with a spare, but the first is killed, so that the spare replaces it and the log stays.
#   sixth_machine  The same with a spare beside five members. Two of them go at once, and a third after the fence.
#   beside_a_cut   The first loses power while the second is cut off. The cut heals, and the other two go on.
#   beside_resets  The same, but the cut is a firewall that answers with resets, as if the second had ended.
#   only_resets    Machine 0 alone keeps the log, and such a firewall stands before it for over twice FERRY_EXPEL.
#   crowded_resets The same, while a stranger holds more idle calls to its launcher than that keeps.
#   rejoin_behind_resets  Such a firewall refuses the calls of a --rejoin to an agent that is well, and stays so.
set -eu
if [ $# = 3 ]; then
  command -v etcd && unshare --map-root-user --net nft add table ip cut || exit 77
  exec unshare --map-root-user --net "$0" "$@" inside
fi
ip link set lo up
nft add table ip cut
nft add chain ip cut input '{ type filter hook input priority 0; }'
cd "$(mktemp -d)"
trap 'kill -9 $(jobs -p) 2>/dev/null || true; cat output-*; rm -r "$PWD"' EXIT
export FERRY_LEASE=2s FERRY_EXPEL=8s
if [[ $3 = in_turn || $3 = after_the_repair || $3 = slow_folder ]]; then export FERRY_LOG=debug; else FERRY_EXPEL=25s; fi
[ "$3" != crowded_resets ] || ulimit -n 1024
[[ $3 != only_resets && $3 != crowded_resets ]] || export FERRY_KEEPERS=one FERRY_LEASE=1s FERRY_EXPEL=4s
machines=3 argument=$PWD/finish
case $3 in # The word's new mirror is on the last machine.
  fourth_machine | without_etcd | spare_steps_in) machines=4 argument=1 FERRY_EXPEL=8s first=1 next=2 others='0 3' ;;
  sixth_machine) machines=6 argument=3 FERRY_EXPEL=8s first='0 4' next=3 others='1 2 5' ;;
esac
last=$((machines - 1))

for ((machine = 0; machine < machines; ++machine)); do
  [[ $3 = without_etcd && $machine = "$last" ]] && path=/nowhere || path=$PATH
  PATH=$path LD_PRELOAD=${SLOW_SYNCS-${LD_PRELOAD-}} "$1" run --meet-in "$PWD" --interface lo --port 70${machine}0 --job job --machines $machines --machine $machine --survive \
    -- "$2" "$argument" &>output-$machine &
  pids[machine]=$!
done
await() { timeout 60 sh -c "until grep -qs '$2' output-$1; do sleep 0.05; done"; }
# After three joins, two shards have each had a failover and a repair.
await_repair() { await 0 'node 0: view \([7-9]\|[1-9][0-9]\): .* 0 shards at risk'; }
cut_off() {
  nft add rule ip cut input th dport 70${1}0-70${1}9 drop
  nft add rule ip cut input th sport 70${1}0-70${1}9 drop
}
cut_power() { cut_off "$1" && kill -9 "${pids[$1]}"; }

if [ -v next ]; then
  touch go
  for machine in "${!pids[@]}"; do await "$machine" ready; done
  touch slow
  if [ "$3" = spare_steps_in ]; then
    kill -9 "${pids[first]}"
  else
    (await '?' "taken over its log" && rm slow) &
    for machine in $first; do cut_power "$machine"; done
  fi
  for machine in $first; do wait "${pids[machine]}" || true; done
  sleep 0.5 # Its agent has gone too.
  echo put 2 >order-$last
  await $last "the fence gave FERRY_OK"
  cut_power $next
  await $last "node $next has been expelled"
  echo get >order-$last
  await $last "the get gave FERRY_OK and 2"
  for rank in $others; do echo end >"order-$rank"; done
  wait
  exit
fi
for machine in 0 1 2; do await $machine "is on node"; done
if [ "$3" = rejoin_behind_resets ]; then
  nft add rule ip cut input tcp dport 7020 tcp flags == syn counter reject with tcp reset
  FERRY_LOG=info "$1" run --meet-in "$PWD" --interface lo --job job --machines 3 --machine 2 --survive --rejoin \
    -- "$2" &>output-again &
  await again "looking for earlier agents"
  sleep 5
  nft list chain ip cut input | grep -q 'packets [1-9]'
  nft flush chain ip cut input
  await again "node 2 is still running"
  touch finish
  for pid in "${pids[@]}"; do wait "$pid"; done
  grep -q "rank 2 is done" output-2
  exit
fi
if [[ $3 = after_the_repair || $3 = slow_folder ]]; then
  [ "$3" != slow_folder ] || touch slow
  cut_power 1
  await_repair
  cut_power 2
  rm -f slow
  touch finish
  wait "${pids[0]}"
  exit
fi
if [ "$3" = only_resets ]; then
  sleep 2  # Nothing shows that the launchers' first calls have been acknowledged.
  nft add rule ip cut input tcp dport 7000-7009 reject with tcp reset
  sleep 11
  nft flush chain ip cut input
  touch finish
  for pid in "${pids[@]}"; do wait "$pid"; done
  exit
fi
if [ "$3" = crowded_resets ]; then
  sleep 2
  nft add rule ip cut input ip saddr != 127.0.0.2 tcp dport 7000-7009 reject with tcp reset
  sleep 12 &
  timeout 30 python3 -c 'import socket
for call in [socket.create_connection(("127.0.0.1", 7003), None, ("127.0.0.2", 0)) for _ in range(300)]:
    while call.recv(99): pass' || stayed=1
  wait $!
  nft flush chain ip cut input
  touch finish
  for pid in "${pids[@]}"; do wait "$pid"; done
  exit "${stayed:-0}"
fi
if [ "$3" = beside_resets ]; then
  # The third launcher has called the second, whose greeting has come. Half a second later it is acknowledged too.
  timeout 60 sh -c "until ss -Htnp state established dport = :7013 | grep -q '^[1-9].*pid=${pids[2]},'; do sleep 0.05; done"
  sleep 0.5
  nft add rule ip cut input tcp dport 7010-7019 reject with tcp reset
fi
if [ "$3" != in_turn ]; then
  [ "$3" = beside_resets ] || cut_off 1
  kill -STOP "${pids[1]}"  # Its own calls have other ports.
  sleep 12
  kill -9 "${pids[0]}"
  nft flush chain ip cut input
  kill -CONT "${pids[1]}"
  await 2 "node 0 has been expelled"
  touch finish
  wait "${pids[1]}"
  wait "${pids[2]}"
  exit
fi
cut_power 1
await '[02]' "taken over its log"
await_repair  # Before that, the two would take both copies of some memory with them.
cut_power 2
touch finish
wait "${pids[0]}"
