#!/bin/bash
# addresses.sh KIND FERRY PROGRAM: two machines on one Ethernet, with an address that could be taken for the right one.
set -eu
PATH=$PATH:/usr/sbin
if [[ $1 != inside ]]; then
  unshare -rnm true || exit 77
  exec unshare -rnm --pid --fork --kill-child --mount-proc "$0" inside "$@"
fi
kind=$2 ferry=$3 program=$4
mount -t tmpfs none /run
mkdir /run/job && cd /run/job
ip link add switch up type bridge
for i in 0 1; do
  ip netns add m$i
  ip -n m$i link set lo up
  if [[ $kind == idle_bridge ]]; then
    ip -n m$i link add docker0 type bridge
    ip -n m$i link add idle master docker0 type veth peer name unplugged
    ip -n m$i address add 172.17.0.1/16 dev docker0
    ip -n m$i link set docker0 up
  fi
  ip link add port$i master switch up type veth peer name eth0 netns m$i index 50
  ip -n m$i link set eth0 up
  [[ $kind != link_local ]] || ip -n m$i address add 169.254.7.7/16 dev eth0 scope link
  [[ $kind == no_ipv4 ]] || ip -n m$i address add 10.1.0.$((i + 1))/24 dev eth0
  [[ $kind != link_local ]] || ip -n m$i route add default via 10.1.0.9
  until ip -n m$i link show eth0 | grep -q 'state UP'; do sleep 0.1; done
done

machine() { ip netns exec "m$1" "$ferry" run --meet-in . --job j --machine "$1" --machines 2 "${@:2}" -- "$program"; }
if [[ $kind == no_ipv4 ]]; then
  machine 1 --start-timeout 5s 2>1.log &
  if machine 0 --start-timeout 5s 2>0.log || wait $!; then exit 1; fi
  cat ./*.log
  grep -q '127.0.0.1.*IPv4.*--interface' ./*.log
else
  machine 1 &
  machine 0
  wait $!
fi
