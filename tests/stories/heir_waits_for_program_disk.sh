#!/bin/bash
# The disk that holds the program hangs, and all ranks die. Their memory must stay for the heirs, who come when the disk is back.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
type bindfs &>/dev/null && [[ -w /dev/fuse ]] || exit 77
mkdir disk home
bindfs -f disk home &
server=$!
trap 'kill -CONT $server' EXIT
await 10 'mountpoint -q home' || exit 77
cat >heir.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ferry_segment s;
  const ferry_saved* saved;
  if (ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(8, NULL, &s)) return 2;
  if (saved) dprintf(1, "an heir has come\n");
  ferry_admit(&s, 1, NULL, 0);
  ferry_barrier();
  if (ferry_rank() == 0) dprintf(1, "entered\n");
  while (access("die", F_OK)) usleep(10000);
  raise(SIGKILL);
}
END
compile heir
echo 'exec /run/scene/heir' >disk/start.sh
ferry run --nodes 2 --survive -- bash home/start.sh &>log </dev/null &
await 60 'grep -qs entered log' || broken "the job does not start"
kill -STOP "$server"
touch die
await 60 'grep -qs "was killed by signal" log' || broken "the deaths go unnoticed"
sleep 3
kill -CONT "$server"
await 60 'grep -qs "an heir has come" log' || fail "there is no heir"
