#!/bin/bash
# The node of the machine that keeps a full job's log dies, and its launcher stays for the log. A new machine must get
# its number all the same.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
machines 3
boot 0 2..2 --pid-file pids
says "this is machine 0" || broken "there is no machine 0"
boot 1 2..2
says "a job begins" && await 30 '[[ -e pids ]]' || broken "the job does not start"
sleep 1
kill -KILL -- "-$(grep -oP '"group": *\K[0-9]+' pids)"
says "node 0 has" 1 || broken "the node has not died"
boot 2 2..2
says "rank 0 has joined" || fail "the number is not given up"
finish 1 2
