#!/bin/bash
# One machine of three loses power. Shortly before it would be expelled, the whole network is down for a few leases. The
# others then doubt their own hearing for another FERRY_EXPEL, so the expulsion takes about twice as long, and so do the
# collectives that wait for it. With CONTROL=1 the network stays up.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 3
start_etcd disk
FERRY_EXPEL=15s start_job 3 0 --survive
power_off 2
SECONDS=0
sleep 11
((CONTROL)) || for m in 0 1; do ip link set "port$m" nomaster; done
sleep 3
for m in 0 1; do ip link set "port$m" master hub; done
says 90 '[01]' 'node 2 has been expelled' || broken "it has not been expelled"
((SECONDS < 26)) || fail "with a FERRY_EXPEL of 15 s, it was expelled after $SECONDS s"
