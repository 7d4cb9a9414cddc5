#!/bin/bash
# A program with a buffer is process 1 of its container. It clones a child into a new PID namespace, as a sandbox does, and
# that child crashes when it forks. No child touches a buffer. Needs root.
# Breaks "a child may still run another program".
# Cause: the child is process 1 too, so it passes for the owner of the buffers and copies pages that it has not inherited
# (lib/node/shared_buffers.cpp).
# With the argument `control`, the program is not process 1.
set -u
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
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
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
ulimit -c 0
container="unshare -pf --kill-child --mount-proc"; [ "${1-}" = control ] && container=
out=$(timeout -s KILL 30 $container ./test 2>&1); echo "$out"
case $out in *RIGHT*) exit 0 ;; *DEFECT*) exit 1 ;; *) exit 2 ;; esac
