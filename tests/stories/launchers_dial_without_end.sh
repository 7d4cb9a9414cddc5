#!/bin/bash
# Three machines keep a job's log in their own etcd, and nothing goes wrong. Their launchers watch each other without
# opening a connection for each look, which took some 30 a second.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
export SAYS_ENTERED=1

dials() {
  for m in 0 1 2; do ip netns exec m$m cat /proc/net/snmp; done | awk '/^Tcp: [0-9]/ { all += $6 } END { print all }'
}

# A busy host may add some, so the quietest five seconds count.
comes_to_rest() {
  local before made
  for _ in {1..10}; do
    before=$(dials)
    sleep 5
    made=$(($(dials) - before))
    echo "$made dials"
    ((made >= 40)) || return 0
  done
  return 1
}

machines 3
compile steps
boot_in_turn 3..4 0 1 2
says "run etcd" && says entered 0 && says entered 1 && says entered 2 || broken "the job has not begun in etcd"
comes_to_rest || fail "a job without faults keeps opening connections"
finish 0 1 2
