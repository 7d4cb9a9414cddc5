#!/bin/bash
# Sixteen ranks of a machine declare one large input. Their machine must read it once or twice, and not once for each.
source "$(dirname "$0")/../support/declared_inputs.sh"
in_own_namespaces "$@"
compile steps
truncate -s 256M input
touch held
# shellcheck disable=SC2016
FERRY_INPUTS=input ferry run --ranks-per-node 16 --survive -- \
  bash -c 'echo "pid $$"; while [[ -e held ]]; do sleep 0.1; done; exec ./steps' &>log </dev/null &
await 90 "((\$(grep -c ^pid log) == 16))" || broken "the ranks are not started"
rm held
verdicts 16 || broken "the job does not start"
bytes=0
while read -r _ pid; do
  bytes=$((bytes + $(grep -oP 'rchar: \K.*' "/proc/$pid/io")))
done < <(grep ^pid log)
((bytes >> 28 == 1 || bytes >> 28 == 2)) || fail "the ranks have read $((bytes >> 20)) MiB"
