#!/bin/bash
# A task that takes its node down is run three times, which ends a job of three nodes, with all its memory.
# Cause: two crashes under one task may be accidents. To give it up then would mend this, and fail some sound pools.
# With CONTROL=1 the job has four nodes.
export NODES=$((3 + ${CONTROL:-0}))
CONTROL=0 exec "$(dirname "$0")/../stories/task_that_kills_its_node.sh"
