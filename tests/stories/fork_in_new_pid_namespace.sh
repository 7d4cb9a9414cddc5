#!/bin/bash
# A program with a buffer is process 1 of its container. It clones a child into a new PID namespace, as a sandbox does,
# where that is process 1 too. The child must be able to fork.
# With CONTROL=1 the program is not process 1.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#define _GNU_SOURCE
#include <ferry.h>
#include <sched.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  void* buffer;
  int status;
  if (ferry_init() || ferry_buffer_alloc(1 << 20, &buffer)) return 2;
  const pid_t child = syscall(SYS_clone, SIGCHLD | CLONE_NEWPID, 0, 0, 0, 0);
  if (child == 0) fork(), wait(NULL), _exit(0);
  if (child < 0 || waitpid(child, &status, 0) != child) return 2;
  dprintf(1, "%s: the child ended with status %d\n", status ? "DEFECT" : "RIGHT", status);
  return ferry_finalize();
}
END
compile test
ulimit -c 0
container=(unshare -pf --kill-child --mount-proc)
((CONTROL == 0)) || container=()
timeout -s KILL 60 "${container[@]}" ./test >log 2>&1
! grep -q DEFECT log || fail "the child crashed"
grep -q RIGHT log || broken "the program did not run"
