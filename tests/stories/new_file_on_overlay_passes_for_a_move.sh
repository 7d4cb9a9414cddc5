#!/bin/bash
# A wrapper unpacks an archive above the input, or writes a log beside it on an overlay, as in a container. Both give a folder
# the times that a move does. The input is unchanged, so the job must start. With CONTROL=1 the wrapper does neither.
source "$(dirname "$0")/../support/declared_inputs.sh"
in_own_namespaces "$@"
compile steps
mkdir -p image/app/data upper work root archive/out && echo 1 >image/app/data/input && tar -C archive -cf archive.tar --mtime 2020-01-01 .
[[ $(stat -c %W image) != 0 ]] && mount -t overlay none -o lowerdir=image,upperdir=upper,workdir=work root || exit 77
touch stop

# starts_after INPUT CHANGE. Times are known only to a tick, so the wrapper lets one pass.
starts_after() {
  ((CONTROL)) && set -- "$1" :
  FERRY_INPUTS=$1 timeout -s INT -k 5 100 ferry run --survive -- bash -c "sleep 0.05; $2; exec ./steps" &>log </dev/null
  grep -q '^entered' log || fail "the job does not start after: $2"
}
starts_after root/app/data/input 'touch root/app/data/log root/log new'
umount root
starts_after image/app/data/input 'tar -C image/app -xf archive.tar && touch image/log'
