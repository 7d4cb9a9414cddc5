#!/bin/bash
# The example's energy is Psi4's within 1e-8 hartree, and the same to the last digit when a node is killed.
ferry=$1 python=$2 example=$3
# shellcheck source=/dev/null
source "$(dirname "$0")/with_psi4.sh"

run=("$ferry" run --nodes 3 --ranks-per-node 1 --survive --pid-file pids -- "$python" "$example")

"${run[@]}" >healthy
awk '/^ferry:/ { ours = $2 } /^Psi4:/ { theirs = $2 } END { exit !(ours < -76 && (ours - theirs)^2 < 1e-16) }' healthy

"${run[@]}" 2>messages | while read -r line; do
  if [[ $line == "iteration  2"* ]]; then kill -KILL -- "-$(jq '.nodes[1].group' pids)"; fi
  echo "$line"
done >crashed
grep 'node 1 has died' messages
diff healthy crashed
tail -n 2 crashed
