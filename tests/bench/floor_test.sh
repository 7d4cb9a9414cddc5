#!/bin/bash
# floor_test.sh FLOOR: the traffic that it replays is that of the job which it is told of.
set -euxo pipefail

# Half of the blocks have no copy on a node, and a quarter of their gets miss. Sums pack to less than half.
[[ $("$1" halcyon 4 1 2 1 0.99 0 0.75 17.5) == "remote_gets_per_task=0.25 hops_per_task=1.32 kib_per_hop=27.6 "*floor_cpu_us_per_op=[1-9]* ]]
# Each of two nodes has a copy of everything, and nearly all sums of 53 bits travel whole.
[[ $("$1" halcyon 2 1 2 1 0.99 1 0 32) == "remote_gets_per_task=0.00 hops_per_task=1.5"?" kib_per_hop=6"[0-4].* ]]
for bad in nan inf 0x10 1,5 1e999 -1 ''; do
  [[ $("$1" halcyon 4 1 2 1 0.99 0 "$bad" 17.5 2>&1) == "'$bad' is not a decimal number"* ]]
done
