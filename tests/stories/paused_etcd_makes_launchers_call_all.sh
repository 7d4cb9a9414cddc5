#!/bin/bash
# The etcd of 24 machines is paused until their reads have timed out. It can prove that it has lost nothing, so no launcher may be
# called by all others, as deputies are. The log must then take events again. With CONTROL=1 there is no pause.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
count=24
export FERRY_PORT=7100 FERRY_SPIN=0us FERRY_STAGING=1MiB FERRY_LANES=1 FERRY_CACHE=0B
machines $count
start_etcd disk
start_job $count 2 --survive
appends || broken "the log takes no events"
for ((m = 0; m < count; ++m)); do # The operator's calls come from machine 0.
  ip netns exec "m$m" nft -f - <<<'table ip calls { chain in {
    type filter hook input priority 0; ip saddr != 192.0.2.1 tcp dport 7101 tcp flags syn counter; }; }' || exit 77
done
calls_to() { ip netns exec "m$1" nft list table ip calls | grep -Po 'packets \K\d+'; }

((CONTROL)) || kill -STOP "$etcd"
sleep 5
kill -CONT "$etcd"
appends || fail "the log takes no events after the pause"
for ((m = 0; m < count; ++m)); do order $m get; done
for ((m = 0; m < count; ++m)); do says 60 $m 'the get gave FERRY_OK and 1' || fail "rank $m cannot read the word"; done
calls=$(for ((m = 0; m < count; ++m)); do calls_to $m; done | sort -n | xargs)
echo "calls to each launcher: $calls"
((CONTROL || ${calls##* } > 0)) || broken "no launcher has missed etcd"
((${calls##* } < 40)) || fail "one launcher has had ${calls##* } calls"
