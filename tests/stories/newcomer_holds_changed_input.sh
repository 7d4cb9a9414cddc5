#!/bin/bash
# Each rank maps its input, or only opens it, before its first entry point. The file is replaced, and a rank
# is killed. Its newcomer must be refused. It must get in if the file is no input but an output, and
# that is changed in place. With CONTROL=1 the file stays as it was.
source "$(dirname "$0")/../support/fleet.sh"
in_own_namespaces "$@"
cat >holder.c <<END
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#define main steps
#include "${support:?}/steps.c"
#undef main
int main(int argc, char** argv) {
  const int writes = !strcmp(argv[1], "output") || !strcmp(argv[1], "replaced");
  const int file = open(argv[argc - 1], writes ? O_RDWR : O_RDONLY);
  if (strcmp(argv[1], "opened")) mmap(NULL, 1, writes ? PROT_READ | PROT_WRITE : PROT_READ, MAP_SHARED, file, 0);
  if (!strcmp(argv[1], "mapped")) close(file);
  steps();
}
END
compile holder

for way in mapped opened replaced output; do
  rm -f stop log
  echo 1 >data
  export FERRY_INPUTS=data
  [[ $way != output ]] || FERRY_INPUTS=none
  SAYS_ENTERED=1 ferry run --nodes 3 --survive --pid-file pids -- ./holder "$way" data &>log </dev/null &
  job=$!
  says entered && await 30 'grep -qs ranks pids' || broken "the job does not start"
  ((CONTROL)) || if [[ $way == output ]]; then echo 2 >data; else echo 2 >next && mv next data; fi
  kill -KILL "$(grep -oP '"ranks": *\[\K[0-9]+' pids | tail -n 1)"
  says 'another version of\|has joined the job' || broken "no newcomer comes"
  touch stop
  wait "$job"
  if ((CONTROL)) || [[ $way == output ]]; then
    ! grep -q 'another version of' log || fail "$way: a sound newcomer is refused"
  else
    grep -q 'another version of .*/data' log || fail "$way: a newcomer with another input is let in"
  fi
done
