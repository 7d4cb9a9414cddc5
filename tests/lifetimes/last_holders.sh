#!/bin/bash
# last_holders.sh FERRY RANK_PROGRAM STORY: machine 0 keeps the log, and the other two have both copies of rank 1's memory.
#   cut     They are cut off from all else for over ten times FERRY_EXPEL, and come back.
#   killed  They are killed with their launchers. Their kernel shows that.
#   early   The same, right after their first barrier, while the calls that are to show it are slow.
#   power   They lose power, and only the operator can tell.
#   idle    The same, after node 0 has died. Its launcher must say why it stays.
set -eu
if [ $# = 3 ]; then
  unshare --map-root-user --net nft add table ip cut || exit 77
  exec unshare --map-root-user --net "$0" "$@" inside
fi
ip link set lo up
cd "$(mktemp -d)"
trap 'kill -9 $(jobs -pr) 2>/dev/null || true; cat output-*; rm -rf "$PWD"' EXIT
export FERRY_KEEPERS=one FERRY_MIRROR_WIDTH=1 FERRY_LEASE=1s FERRY_EXPEL=2s
if [ "$3" = early ]; then
  FERRY_LEASE=2s FERRY_EXPEL=4s
  nft add table ip slow
  nft add chain ip slow input '{ type filter hook input priority 0; }'
  for bits in $(seq 256 32 1024); do # Their greeting names ExitWatch::kChannel.
    echo "add rule ip slow input meta l4proto tcp @th,$bits,32 0xfeffffff counter drop"
  done | nft -f -
  timeout 60 sh -c "until nft list table ip slow | grep -q 'packets [1-9]'; do sleep 0.02; done; sleep 0.5; nft delete table ip slow" &
fi

for machine in 0 1 2; do
  "$1" run --meet-in "$PWD" --interface lo --port 70${machine}0 --job holders-$$ --machines 3 --machine $machine \
    --survive --pid-file pids-$machine -- "$2" "$PWD/finish" &>output-$machine &
  pids[machine]=$!
done
await() { timeout 60 sh -c "until grep -qs '$2' output-$1; do sleep 0.05; done"; }
agent_of() { grep -o '"agent": *[0-9]*' "pids-$1" | grep -o '[0-9]*$'; }
for machine in 0 1 2; do await $machine "is on node"; done
[ "$3" = early ] || sleep 2 # The agents have answered each other.

if [ "$3" = idle ]; then
  kill -9 "$(agent_of 0)"
  await 1 "node 0 has died"
  nft 'add table ip cut; add chain ip cut input { type filter hook input priority 0; policy drop; }'
  kill -9 "${pids[1]}" "${pids[2]}"
  await 0 "this machine waits for them, until you end its launcher"
  exit
fi
if [[ $3 != killed && $3 != early ]]; then
  # Connections within machine 0 go on. Its launcher has port 7001.
  own=$(ss -Htnp state established | awk -v agent="pid=$(agent_of 0)," -v launcher="pid=${pids[0]}," \
    '(index($0, agent) || index($0, launcher)) && $4 !~ /:70[12].$/ {gsub(/[^ ]*:/, ""); if ($3 !~ /^700.$/) print $3 "," $4}')
  nft add table ip cut
  nft add chain ip cut input '{ type filter hook input priority 0; policy drop; }'
  for ports in $own; do # By both ends, since the kernel may give the first port to another call too.
    nft "add rule ip cut input tcp sport { $ports } tcp dport { $ports } accept"
  done
fi
if [ "$3" = cut ]; then
  sleep 25
  nft delete table ip cut
  touch finish
  for pid in "${pids[@]}"; do wait "$pid"; done
  ! grep -q expelled output-*
  exit
fi

agents="$(agent_of 1) $(agent_of 2)"
kill -STOP "${pids[1]}" "${pids[2]}"
kill -9 $agents "${pids[1]}" "${pids[2]}"
if [ "$3" = power ]; then
  nft 'add rule ip cut input th dport != 7010-7029 th sport != 7010-7029 accept' # The operator reaches machine 0.
  await 0 "ferry drain holders-$$ 2 --gone"
  for node in 1 2; do "$1" drain holders-$$ $node --gone; done
fi
for node in 1 2; do await 0 "node $node has been expelled"; done
touch finish
wait "${pids[0]}"
