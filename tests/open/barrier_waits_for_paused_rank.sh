#!/bin/bash
# A barrier waits for a stopped rank for as long as it is stopped, with a message but no error. So do the other
# collectives, saves, and ferry_tasks_next. Breaks, to the letter, "Operations to an unreachable or paused target fail
# with an error within a set timeout".
# Cause: a collective cannot be left once it is entered.
# Fix: none that does less harm; its page in the journal has the argument. With the argument `control`, no rank is stopped.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char** argv) {
  if (ferry_init()) return 2;
  if (ferry_rank() == 1 && argc == 1) {
    if (fork() == 0) sleep(6), kill(getppid(), SIGCONT), _exit(0);
    raise(SIGSTOP);
  }
  const time_t began = time(NULL);
  const ferry_status status = ferry_barrier();
  const int took = time(NULL) - began;
  if (ferry_rank() == 0)
    dprintf(1, "%s: with a timeout of 1 s, %s came after %d s\n", took > 3 ? "DEFECT" : "RIGHT",
            ferry_status_name(status), took);
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_TIMEOUT=1s timeout -s KILL 28 ferry run --nodes 2 -- ./test "$@" >log 2>&1
grep -h -m1 DEFECT log* && exit 1
grep -h -m1 RIGHT log* && exit 0
cat log*; exit 2
