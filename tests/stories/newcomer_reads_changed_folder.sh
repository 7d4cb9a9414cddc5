#!/bin/bash
# The command names a folder, such as a Zarr array, of which each rank reads some files. One is changed while the job runs, and
# a newcomer that reads it must be refused. It must be let in if the file has only been written again as it was, if the change is
# to a log or a file that the job has made or reads only later, or if it does not read the file.
# With CONTROL=1 nothing is changed.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
cat >reader.c <<END
#include <fcntl.h>
#include <ferry.h>
#include <unistd.h>
static ferry_status admit(const ferry_segment* segments, int count, const void* state, size_t bytes) {
  static int steps;
  if (steps++ == 0 && !ferry_is_newcomer()) close(open("input/restart", O_RDONLY));
  const ferry_status status = ferry_admit(segments, count, state, bytes);
  close(open("input/steering", O_RDONLY));
  return status;
}
#define ferry_admit admit
#include "${support:?}/steps.c"
END
compile reader
echo 'date +%N >>input/made && cat input/0 input/deep/0 input/made input/empty log >/dev/null && exec ./reader 9<input/held' >run.sh

# newcomer_is refused|admitted COMMAND
newcomer_is() {
  rm -rf input stop log pids
  mkdir -p input/deep
  echo "adds 1" | tee input/{0,deep/0,held,steering} >input/restart
  touch input/empty && echo begins >input/log && ln -s input/log log
  sleep 0.1 # The times of files are coarse.
  SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- bash run.sh input &>>log </dev/null &
  says entered && await 30 'grep -qs ranks pids' || broken "the job does not start"
  ((CONTROL)) || eval "$2"
  kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
  says 'another version of\|has joined the job' || broken "there is no newcomer"
  touch stop
  wait
  if ((CONTROL)) || [[ $1 == admitted ]]; then
    ! grep -q "another version of" log || fail "a sound newcomer is refused after: $2"
  else
    grep -q "another version of .*input/" log || fail "a newcomer with another input is let in after: $2"
  fi
}
newcomer_is refused 'echo "adds 9" >input/0'
newcomer_is refused 'echo "adds 9" >next && mv next input/deep/0'
newcomer_is refused 'echo "adds 9" >input/held'
newcomer_is admitted 'echo "adds 1" >input/0; echo 9 | tee input/{made,steering,restart,empty,new} >/dev/null'
