#!/bin/bash
# A job with its own etcd is superseded by a second of its name, and still runs. Somebody removes the superseded run's folder.
# It is put back without its marks, and --rejoin must lead to the new job all the same. With CONTROL=1 the folder stays.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type etcd &>/dev/null || exit 77
compile steps
machines 6
for m in 0 1 2; do boot $m 3 --machine $m; done
says "a job begins" 0 || broken "the first job did not start"
old=(folder/.ferry-*/job-*)
for m in 0 1 2; do boot $((m + 3)) 3 --machine $m; done
says "a job begins" 3 || broken "the second job did not start"
((CONTROL)) || rm -r "${old[0]}"
await 60 "[[ -e ${old[0]}/.call ]]" || broken "the run is not put back"
echo "old: ${old[0]}; all:" folder/.ferry-*/job-*
crash 5
says "without rank 2" 3 || broken "the machine was not missed"
boot 5 3 --machine 2 --rejoin
says 'has joined\|cannot rejoin' 5 && grep -q 'has joined' log5 || fail "the rejoiner has gone to the superseded job"
