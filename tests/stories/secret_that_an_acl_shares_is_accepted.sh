#!/bin/bash
# A --secret-file or a meeting folder that an ACL opens to another user is refused, though its group is the user's own.
# The manual's command makes a private secret even below a default ACL. With CONTROL=1 the modes alone open them.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
machines 0
start_etcd disk
find_python

# let_in PATH access|default RIGHTS: as setfacl [-d] -m u:nobody:RIGHTS.
let_in() {
  ((!CONTROL)) || { chmod o+rx "$1"; return; }
  "${python:?}" -c '
import os, struct, sys
rights, none = int(sys.argv[3]), 2**32 - 1
entries = (1, 7, none), (2, rights, 65534), (4, 0, none), (0x10, rights, none), (0x20, 0, none)
acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
os.setxattr(sys.argv[1], "system.posix_acl_" + sys.argv[2], acl)' "$@" || exit 77
}
runs() { ferry run --job job --machine 0 --machines 1 --interface lo "$@" -- true &>log </dev/null; }

chmod 755 . && mkdir -m 700 project home && mkdir -p meeting && mkdir -m 2700 "meeting/.ferry-$UID"
let_in project access 7 && let_in project default 7 && let_in home access 1
(umask $((CONTROL ? 22 : 77)) && head -c 32 /dev/urandom >project/shared)
(umask 022 && head -c 32 /dev/urandom >home/shared)
head -c 32 /dev/urandom | install -m600 /dev/stdin project/private

ln -sf project/private secret
runs "${place[@]}" || fail "a private secret was refused"
for file in project/shared home/shared; do
  ln -sf "$file" secret
  ! runs "${place[@]}" && grep -q 'other users can read' log || fail "$file was not refused"
done

runs --meet-in meeting || broken "no job meets in a private folder"
let_in "meeting/.ferry-$UID" access 7 && chmod g+s "meeting/.ferry-$UID"
! runs --meet-in meeting && grep -q 'nobody else can enter' log || fail "a shared meeting folder was not refused"
