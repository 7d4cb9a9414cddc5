#!/bin/bash
# Runs every benchmark briefly on a small cluster. The figures must be there, and may have any value.
set -euo pipefail
bench=("$1" bench --seconds 0.1 --nodes 3 --ranks-per-node 2)

"${bench[@]}" --json | jq --exit-status '
  length == 10 and all(.verified) and all(.[].figures[]; .value >= 0)
  and .agent_64k.setting == ""
  and .hot.figures.merged_to_unmerged_ratio.value > 0 and .hot_unmerged.figures.merged_ratio.value == 0'
[[ $("${bench[@]}" footprint) == *"every answer was right"*" us "*barrier* ]]
