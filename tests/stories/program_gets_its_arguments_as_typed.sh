#!/bin/bash
# The program's arguments reach the ranks as they were typed: lists in square brackets, empty words, and words that
# `ferry run` would understand itself, with or without a `--` before the program. CONTROL=1 has no square brackets.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
arguments=('[0.5,1.5]' '[]' '[7]' '[[1, 2], [3, 4]]' '[Na+].[Cl-]' '{}' '' -- --nodes 2 ++ status %% '"a b"' '[]')
((CONTROL)) && arguments=("${arguments[@]//\[/(}")
for before in '--' '--nodes 1' '--nodes=1 --'; do
  read -ra options <<<"$before"
  timeout -s KILL 60 ferry run "${options[@]}" printf '<%s>' "${arguments[@]}" >got 2>log </dev/null || broken "the job failed"
  [[ $(<got) == "$(printf '<%s>' "${arguments[@]}")" ]] || fail "the program got $(<got)"
done
