#!/bin/bash
# Both machines of a job are suspended for longer than FERRY_EXPEL, and two more come. Those must wait, name the order
# that would let them begin, and join the job once it wakes.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 4
export FERRY_EXPEL=8s
boot_in_turn 2..4 0 1
says "a job begins" || broken "the job does not start"
mapfile -t sleepers < <(ip netns pids m0 && ip netns pids m1)
((CONTROL)) || { kill -STOP "${sleepers[@]}" && ip link set port0 nomaster && ip link set port1 nomaster; }
boot 2 2..4
boot 3 2..4
if ((!CONTROL)); then
  says 'lets it begin again: rm \|a job begins' '[23]' || fail "no order is named"
  ! grep -q "a job begins" log[23] || fail "a second job has begun"
fi
ip link set port0 master hub && ip link set port1 master hub && kill -CONT "${sleepers[@]}"
for m in 2 3; do says "has joined" $m || fail "machine $m has not joined"; done
finish 0 1 2 3
