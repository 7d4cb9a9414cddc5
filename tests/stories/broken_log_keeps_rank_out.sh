#!/bin/bash
# A killed rank is started again, whatever has become of its --output-dir. If that has been moved it is made again.
# Otherwise the rank writes where the launcher does. With CONTROL=1 the folder is left alone.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
compile steps
mkdir disk && mount -t tmpfs -o size=1M none disk || broken "there is no disk"
SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids --output-dir disk/logs -- ./steps &>log </dev/null &
launcher=$!
entries() { cat log disk/*/rank-*.log 2>/dev/null | grep -c '^entered'; }
export -f entries
await 60 '(($(entries) == 3))' || broken "the job did not start"

# comes_back RANK FILE HARM
comes_back() {
  ((CONTROL)) || eval "$3" 2>/dev/null
  local before in_file
  before=$(entries) in_file=$(grep -sc '^entered' "$2")
  signal_to KILL rank "$1"
  await 60 "((\$(entries) > $before))" || fail "rank $1 is not back, or cannot print, after: $3"
  ((CONTROL || $(grep -c '^entered' "$2") > in_file)) || fail "rank $1 does not write to $2 after: $3"
}
comes_back 0 disk/logs/rank-0.log 'mv disk/logs disk/old'
comes_back 1 log 'cat /dev/zero >disk/filler'
comes_back 2 log 'rm disk/filler && mount --bind -o ro disk disk'
comes_back 0 log 'umount disk && mv disk/logs disk/older && touch disk/logs'
touch stop
wait "$launcher" || fail "the job has failed"
