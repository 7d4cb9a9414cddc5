#!/bin/bash
# A secret may come through a pipe, as in --secret-file <(pass show ferry), also for `ferry drain` of a job of several machines.
# CONTROL=1 gives the drain the file itself.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
machines 3
start_etcd disk
compile steps
for machine in 0 1 2; do boot "$machine" 3 --machine "$machine"; done
says "a job begins" || broken "the job did not begin"
drain() { ferry drain job 2 --no-wait --etcd "$ETCDCTL_ENDPOINTS" --secret-file "$1" &>log-drain; }
if ((CONTROL)); then drain secret; else drain <(cat secret); fi && exit 0
grep 'is empty' log-drain || broken "the drain failed for another reason"
fail "a secret from a pipe was refused"
