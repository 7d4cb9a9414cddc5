#!/bin/bash
# Two names begin with the same 128 characters. `ferry drain` finds the job under its own name, and not under the other.
# CONTROL=1 uses short names.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
stem=$(printf 'x%.0s' {1..128})
((CONTROL)) && stem=x
timeout -s KILL 60 ferry run --job "$stem-a" --machine 0 --machines 1 --meet-in folder --interface lo --nodes 3 \
  -- sh -c 'touch began; sleep 50' &>log </dev/null &
await 30 '[[ -e began ]]' || broken "the job has not begun"
await 30 "ferry status | grep -q '3 up'" || broken "the nodes have not joined"
! ferry drain "$stem-b" 1 &>>log || fail "a node of another job was drained"
ferry drain "$stem-a" 1 &>>log || fail "the job is not found under its own name"
