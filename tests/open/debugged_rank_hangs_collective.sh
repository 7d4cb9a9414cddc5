#!/bin/bash
# A debugger holds a rank. The others wait for it in a barrier without limit, and get no error, whatever FERRY_GIVE_UP is.
# Cause: an agent kills only a rank that a signal has stopped, as it is with CONTROL=1. A waiter cannot leave a round.
# See journal/bugs/debugged_rank_hangs_collective.md.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >debugger.c <<'END'
#include <signal.h>
#include <stdio.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const pid_t rank = fork();
  if (rank == 0 && ptrace(PTRACE_TRACEME, 0, 0, 0) == 0) execv(argv[1], argv + 1);
  for (int status = 0; rank > 0 && waitpid(rank, &status, 0) == rank && WIFSTOPPED(status);) {
    if (WSTOPSIG(status) == SIGSTOP) pause();
    ptrace(PTRACE_CONT, rank, 0, WSTOPSIG(status) == SIGTRAP ? 0 : WSTOPSIG(status));
  }
  return 2;
}
END
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
int main(void) {
  if (ferry_init() || ferry_barrier()) return 2;
  if (ferry_rank() == 1) dprintf(1, "stopping\n"), raise(SIGSTOP);
  dprintf(1, "the barrier gave %s\n", ferry_status_name(ferry_barrier()));
  ferry_finalize();
}
END
compile debugger
compile test
program=(./debugger ./test)
FERRY_TIMEOUT=1s FERRY_GIVE_UP=2s ferry run --nodes 1 --ranks-per-node 2 --survive -- "${program[@]:CONTROL}" &>log </dev/null &
await 100 'grep -qs ^stopping log' || broken "no rank was stopped"
await 15 'grep -q "the barrier gave" log' || fail "the barrier still waits for the held rank"
