#!/bin/bash
# lost_etcd.sh FERRY RANK_PROGRAM: one of two machines, with two nodes each, loses its way to the etcd of --etcd for good.
# A rank of the other dies. That machine must expel the one without etcd, and finish.
set -eu
if [ $# = 2 ]; then
  command -v etcd >/dev/null && unshare --map-root-user --net nft add table ip cut || exit 77
  exec unshare --map-root-user --net "$0" "$@" inside
fi
ip link set lo up
cd "$(mktemp -d)"
trap 'kill -9 $(jobs -pr) 2>/dev/null || true; cat output-*; rm -rf "$PWD"' EXIT
export FERRY_LEASE=1s FERRY_EXPEL=2s FERRY_OPEN_ETCD=on
await() { timeout 60 sh -c "until grep -qs '$2' $1; do sleep 0.05; done"; }

(umask 077 && head -c 32 /dev/urandom >secret)
urls=http://127.0.0.1:2370,http://127.0.0.1:2371 # One for each machine.
etcd --data-dir etcd --listen-client-urls $urls --advertise-client-urls $urls &>etcd.log &
await etcd.log "ready to serve"
for machine in 0 1; do
  "$1" run --etcd http://127.0.0.1:237$machine --secret-file secret --interface lo --job lost-$$ --machines 2 \
    --machine $machine --nodes 2 --survive --pid-file pids-$machine -- "$2" "$PWD/finish" &>output-$machine &
  pids[machine]=$!
done
for rank in 0 1 2 3; do await output-$((rank / 2)) "rank $rank of 4"; done

nft 'add table ip cut; add chain ip cut input { type filter hook input priority 0; }'
nft 'add rule ip cut input tcp dport 2371 drop; add rule ip cut input tcp sport 2371 drop'
kill -9 "$(grep -o '"ranks": *\[ *[0-9]*' pids-0 | tail -1 | grep -o '[0-9]*$')"
touch finish
for node in 2 3; do await output-0 "node $node has been expelled"; done
await output-0 "rank 0 is done"
wait "${pids[0]}"
