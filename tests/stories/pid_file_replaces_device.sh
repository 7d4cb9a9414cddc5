#!/bin/bash
# `--pid-file` names a pipe, a link or a folder, as /dev/null and /dev/stdout are no plain files. Each is refused, and stays.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
mkfifo pipe && ln -s log link && mkdir folder || broken "the files cannot be made"
for path in pipe link folder; do
  timeout -s KILL 60 ferry run --pid-file "$path" -- true &>log </dev/null
  (($? == 2)) && grep -q "$path is a link" log || fail "$path was not refused"
done
[[ -p pipe && -L link && -d folder ]] || fail "one of them is gone"
