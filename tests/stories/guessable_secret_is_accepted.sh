#!/bin/bash
# A --secret-file that every user can read and write is refused, and so is a secret of one letter. A private folder
# shields a file, whatever its mode.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
machines 0
start_etcd disk
compile steps
touch stop
runs() { ferry run --job job --machine 0 --machines 1 --nodes 2 "${place[@]}" -- ./steps &>log </dev/null; }
runs || broken "the job does not run"
((CONTROL)) && exit 0
chmod 755 . && chmod 666 secret
! runs && grep -q 'other users can read' log || fail "a secret that everybody can read was not refused"
mkdir -m 700 private && mv secret private && ln -s private/secret secret
runs || fail "a secret in a private folder was refused"
echo x >secret
! runs && grep -q 'under 16 bytes' log || fail "a secret of one letter was not refused"
