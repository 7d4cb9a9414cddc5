#!/bin/bash
# A firewall refuses a spare's calls to one machine of a full job. The spare must not take that one for gone, and must
# get the next place that is free.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 4
type nft &>/dev/null || exit 77
boot_in_turn 3..3 0 1 2
says "a job begins" || broken "the job does not start"
port=$(cut -d ' ' -f 3 folder/.ferry-*/badge-job.1-*)
((CONTROL)) || ip netns exec m1 nft "table ip wall { chain in { type filter hook input priority 0;
  ip saddr 192.0.2.4 tcp dport $port reject with tcp reset; }; }" || exit 77
boot 3 3..3
says 'waiting for one of\|still running' 3 || fail "the spare does not say that it waits"
! grep -q "still running" log3 || fail "the spare has given up"
kill -TERM "${launchers[2]}"
says "rank 2 has joined" 3 || fail "the spare has not taken the free place"
finish 0 1 3
