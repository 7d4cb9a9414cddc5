#!/bin/bash
# Two machines meet on a FUSE file system, whose process dies and which is mounted again. When one of them then crashes,
# the other must find the log there and go on.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
type bindfs &>/dev/null && [[ -w /dev/fuse ]] || exit 77
compile steps
mount --make-shared /run # So that the machines see the new mount.
machines 2
export FERRY_EXPEL=10s
mount_folder() {
  bindfs -f disk folder &
  server=$!
  await 30 'mountpoint -q folder'
}
mkdir disk && mount_folder || exit 77
for m in 0 1; do boot $m 2 --machine $m; done
says "a job begins" || broken "the job does not start"
if ((!CONTROL)); then
  { kill -KILL "$server" && wait "$server"; } 2>/dev/null
  umount -l folder && mount_folder || broken "the folder is not back"
fi
crash 1
finish 0
