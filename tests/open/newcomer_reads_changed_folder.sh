#!/bin/bash
# The command names a folder, such as a Zarr array, of which each rank reads a file. That file is changed while the job runs. A
# newcomer reads it, and is let in all the same.
# Cause: data_named_by takes only regular files. A named folder may as well hold the job's own checkpoints, which newcomers read.
# With CONTROL=1 the command names the file.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
compile steps
mkdir input
echo "adds 1" >input/0
echo 'cat input/0 && exec ./steps' >run.sh
named=input
((!CONTROL)) || named=input/0
SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- bash run.sh "$named" &>log </dev/null &
says entered || broken "the job does not start"
echo "adds 9" >input/0
kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
says 'another version of\|has joined the job' || broken "there is no newcomer"
touch stop
wait
grep -q "another version of" log || fail "a newcomer with another input is let in"
