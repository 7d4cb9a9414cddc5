#!/bin/bash
# One thread of rank 1 is held inside an accumulate, by a fault on its terms, while the job passes two barriers. Then the exact sum leaves
# its range, and the rank is killed before its next fence. The survivors must be warned.
#
# CONTROL=1: the barriers come after the accumulate, and warn.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >sum.c <<'C'
#include <ferry.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static ferry_address total;
static double* terms;
static atomic_int is_held, may_go_on;

static void check(ferry_status status) {
  if (status == FERRY_ERR_INEXACT) dprintf(1, "warned\n");
  else if (status != FERRY_OK && status != FERRY_ERR_RANKS_FAILED) dprintf(1, "%s\n", ferry_last_error()), exit(2);
}
static void hold(int signal) {
  for (is_held = signal; !may_go_on;) usleep(1000);
  mprotect(terms, 8, PROT_READ);
}
static void* add(void* unused) {
  check(ferry_accumulate(total, terms, 8, FERRY_DOUBLE, NULL, NULL));
  is_held = 1;
  return unused;
}

int main(void) {
  const ferry_alloc_options exact = {.size = sizeof exact, .sums = FERRY_SUMS_EXACT, .quantum = 1};
  pthread_t thread;
  double sum = 0x1p53 - 1;
  check(ferry_init());
  const int me = ferry_rank();
  check(ferry_alloc(8, &exact, &total.segment));
  if (me == 0) check(ferry_put(total, &sum, 8, NULL));
  check(ferry_barrier());
  if (me == 1) {
    terms = mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    terms[0] = 2;
    if (!atoi(getenv("CONTROL"))) mprotect(terms, 8, PROT_NONE);
    signal(SIGSEGV, hold);
    pthread_create(&thread, NULL, add, NULL);
    while (!is_held) usleep(1000);
  }
  check(ferry_barrier());
  check(ferry_barrier());
  if (me == 1) may_go_on = 1, pthread_join(thread, NULL), raise(SIGKILL);
  check(ferry_barrier());
  check(ferry_get(&sum, total, 8, NULL));
  if (sum == 0x1p53) dprintf(1, "rounded\n");
  check(ferry_finalize());
}
C
compile sum
timeout 120 ferry run --ranks-per-node 3 --survive -- ./sum >log 2>&1 </dev/null
grep -q '^rounded' log || broken "the sum was not rounded"
grep -q '^warned' log || fail "the sum was rounded, and nobody was warned"
