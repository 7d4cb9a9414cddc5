#!/bin/bash
# Machines 0 and 1 of three have the same host name, as clones of one image do. They count as two, so machine 2 can be
# drained.
# With CONTROL=1 the names differ.
source "$(dirname "$0")/../support/scene.sh"
source "$support/hosts.sh"
in_own_namespaces "$@"
steps_on_hosts worker0 "worker$CONTROL" head
on 0 ferry drain job 2 || fail "the drain was refused"
