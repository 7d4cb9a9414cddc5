#!/bin/bash
# An imitation of Kubernetes: each pod is process 1 of a nameless user with an fsGroup, and has the variables of a Service.
# The command of examples/kubernetes.yaml outlives a pod, though the volume is opened to the fsGroup for the replacement.
# A Secret of that group is taken too. Neither is if the group has another user, or may have.
# shellcheck source=tests/support/fleet.sh
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
user=(setpriv --reuid 47335 --regid 47335 --groups 47336 --pdeathsig keep)
"${user[@]}" ferry --version &>/dev/null || exit 77
export FERRY_PORT=tcp://192.0.2.9:7000 FERRY_SERVICE_HOST=192.0.2.9
export FERRY_LOG=info FERRY_INTERFACE=eth0 SAYS_ENTERED=1 HOME=$PWD PATH=$PWD:$PATH XDG_STATE_HOME=
command=$(sed -n 's/^ *- \(test -e result.*\)/\1/p' "${support:?}/../../examples/kubernetes.yaml")
machines 5
compile steps && mv steps water

mount_volume() { chgrp -R 47336 . && chmod -R g+rw . && find . -type d -exec chmod g+xs {} +; }
start_pod() {
  ip netns exec "m$1" unshare --pid --fork --mount-proc --kill-child sh -c 'mount -t tmpfs none /dev/shm && exec "$@"' - \
    "${user[@]}" sh -c "$command" &>"log$1" </dev/null &
  launchers[$1]=$!
}
# The members of a group that has a name cannot always be listed.
cp /etc/group /run/group && mount --bind /run/group /etc/group || broken "the groups cannot be replaced"
share_group() { echo 'staff2:x:47336:' >>/run/group; }

mount_volume
for pod in 0 1 2 3; do start_pod $pod; done
for pod in 0 1 2 3; do says entered $pod || fail "pod $pod has not entered the job"; done
crash 1
mount_volume 2>/dev/null # Files come and go meanwhile.
[[ $(stat -c %a .ferry-47335) == 2770 ]] || broken "the folder was not opened to the group"
start_pod 4
await 90 "grep -qs entered log4 || [[ ! -e /proc/${launchers[4]}/cwd ]]"
grep -q entered log4 || fail "the replacement has not entered the job"
[[ $(stat -c %a .ferry-47335) == 700 ]] || fail "the folder stays open to the group"
finish 0 2 3 4

start_etcd /run/disk
chown root:47336 secret && chmod 440 secret
runs() { "${user[@]}" ferry run --job job --machine 0 --machines 1 --nodes 2 --interface hub "$@" -- water &>log </dev/null; }
runs "${place[@]}" || fail "a Secret of the fsGroup was refused"
chmod 444 secret
! runs "${place[@]}" && grep -q defaultMode log || fail "a Secret that everybody can read was not refused"
chmod 440 secret
echo 'group: files down # Images list services that they lack.' >/run/nsswitch
mount --bind /run/nsswitch /etc/nsswitch.conf || broken "the name services cannot be replaced"
runs "${place[@]}" || fail "a Secret was refused because of a directory service that is not installed"
echo 'int _nss_down_getgrgid_r(void) { return 0; }' | cc -shared -fPIC -x c - -o libnss_down.so.2 || broken "no module"
! LD_LIBRARY_PATH=$PWD runs "${place[@]}" && grep -q 'other users can read' log ||
  fail "a secret was not refused while the directory service knew no group"
share_group
! runs "${place[@]}" && grep -q 'other users can read' log || fail "a secret of a shared group was not refused"
mount_volume
! runs && grep -q 'nobody else can enter' log || fail "a folder of a shared group was not refused"
