# shellcheck shell=bash
# Verbs that wait for a job's state, so that no fault comes before its scene is ready. scene.sh brings them.

# await_status SECONDS FILTER [COMMAND...]: waits until jq's filter is true of `ferry status --json`, which is run under
# the command, such as `ip netns exec m0`. The last answer is in log-status.
await_status() {
  FILTER=$2 await "$1" "$(printf '%q ' "${@:3}" ferry status --json) 2>&1 | tee log-status |
    jq -en \"input | \$FILTER\" &>/dev/null"
}

# await_started [COMMAND...]: until every node is up, and each rank has joined its node in ferry_init.
# shellcheck disable=SC2120
await_started() {
  await_status 90 'all(.nodes[]; .state | IN("up", "vacant")) and all(.ranks[]; .state == "running")' "$@"
}

# await_failure NODE [COMMAND...]: until the job has counted that node out.
await_failure() { await_status 90 ".nodes[$1].state | IN(\"failed\", \"vacant\")" "${@:2}"; }

# await_mirrors [COMMAND...]: until all mirrored memory has two copies.
await_mirrors() { await_status 90 '.copies.mirrored_bytes > 0 and .copies.unprotected_bytes == 0' "$@"; }

# pid_of rank|agent|node INDEX [FILE]: prints its process id, or minus the node's group, once a launcher's --pid-file
# (pids) lists it and every agent there has joined. The index counts within the file, and from its end if negative.
pid_of() {
  local file=${3:-pids} filter
  local -A listed=([rank]='.ranks[]' [agent]=.agent [node]=-.group)
  filter="input | select(all(.nodes[]; .port != 0)) | [.nodes[] | ${listed[$1]}][$2] | select(. != null and . != 0)"
  FILTER=$filter await 30 "jq -en \"\$FILTER\" ${file@Q} 2>/dev/null"
}

# signal_to SIGNAL rank|agent|node INDEX [FILE]
signal_to() {
  local pid
  pid=$(pid_of "${@:2}") && kill "-$1" -- "$pid" || broken "there is no $2 $3"
}
