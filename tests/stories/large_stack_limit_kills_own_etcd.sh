#!/bin/bash
# A batch system sets `ulimit -v` to 8 GiB, and a Fortran user `ulimit -s` to 1 GiB. The job's own etcd runs all the
# same. (CONTROL=1: the stack limit is 8 MiB.)
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
machines 3
compile steps
ulimit -v $((8 << 20)) -s $((CONTROL ? 8 << 10 : 1 << 20)) || exit 77
for m in 0 1 2; do boot $m 3 --machine $m; done
says 'a job begins\|member of etcd has ended' || broken "nothing has happened"
! grep -q 'member of etcd has ended' log? || fail "the limits have killed the job's etcd"
finish 0 1 2
