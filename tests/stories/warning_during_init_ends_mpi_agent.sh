#!/bin/bash
# Under MPI, ranks that catch SIGUSR1 join a job while their process groups get that signal, as mpirun and Slurm send it.
# That must not end the new agent or its shell. With CONTROL=1 only the ranks get the signal.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
command -v mpirun.mpich >/dev/null || exit 77
in_own_namespaces "$@"
cat >program.c <<'END'
#include <ferry_mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void note(int number) {}
static void* warn(void* unused) {
  for (;; usleep(200)) kill(atoi(getenv("CONTROL")) ? getpid() : 0, SIGUSR1);
}
int main(void) {
  pthread_t thread;
  MPI_Init(NULL, NULL);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note, .sa_flags = SA_RESTART}, NULL);
  if (getpgrp() != getpid() || pthread_create(&thread, NULL, warn, NULL) != 0) return 2;
  puts("begun");
  for (int job = 0; job < 5; ++job)
    if (ferry_init_mpi(MPI_COMM_WORLD) != FERRY_OK || ferry_finalize() != FERRY_OK) printf("refused: %s\n", ferry_last_error());
  MPI_Finalize();
}
END
read -ra flags < <(pkg-config --cflags --libs ferry)
mpicc.mpich program.c "${flags[@]}" -o program || broken "the program does not compile"
FERRY_RANKS_PER_NODE=1 timeout -s KILL 120 mpirun.mpich -n 2 ./program &>log </dev/null || broken "the job failed"
grep -q begun log || broken "the job did not begin"
! grep -q refused log || fail "a warning has ended an agent"
