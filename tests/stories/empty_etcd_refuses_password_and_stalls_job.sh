#!/bin/bash
# A job logs in to the etcd of --etcd with a password. That etcd comes back with an empty disk, so without users. The
# launchers put the log back all the same, and the job finishes.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "$0")/../support/word_job.sh"
in_own_namespaces "$@"
machines 2
start_etcd disk
{ etcdctl user add root:word && etcdctl user grant-role root root && etcdctl auth enable; } &>/dev/null || broken "no user"
(umask 077 && echo word >password)
start_job 2 0 --survive --etcd-user root --etcd-password-file password
kill_etcd
start_etcd empty
appends && ends_well 0 1 || fail "etcd answers, and the job still waits for it"
