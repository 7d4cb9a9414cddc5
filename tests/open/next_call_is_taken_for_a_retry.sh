#!/bin/bash
# A task that looks at no status gets the same word into the same buffer twice in a row, and adds both values. In each of its runs
# the heap is full for the first get, and has room for the second. The pool ends with FERRY_OK, and the sum is 5 for 10.
# Cause: from a task's second run on, the same call right after FERRY_ERR_NO_MEMORY is taken for another try.
# Fix: never to trust that, which would fail the tasks that do try again.
# With the argument `control`, the heap is full in the first run only.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
int main(int argc, char** argv) {
  const ferry_shape overlapping = {2, {8, 2}, {0, 0}, {0, 0}}; /* Such a get always needs the heap. */
  ferry_segment input, output;
  ferry_tasks pool;
  int64_t task, word = 5, runs = 0;
  struct rlimit usual;
  if (getrlimit(RLIMIT_DATA, &usual) || ferry_init() || ferry_alloc(8, NULL, &input) || ferry_alloc(8, NULL, &output)) return 2;
  if (ferry_put((ferry_address){input, ferry_rank(), 0}, &word, 8, NULL) || ferry_tasks_begin(1, &output, 1, &pool)) return 2;
  while (ferry_rank() == 0 && ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    void **taken = NULL, **block;
    if ((++runs == 1 || argc == 1) && setrlimit(RLIMIT_DATA, &(struct rlimit){4096, usual.rlim_max}) == 0)
      for (size_t bytes = 1 << 16; bytes >= 8; bytes -= bytes > 1024 ? bytes / 2 : 8)
        while ((block = malloc(bytes))) *block = taken, taken = block;
    word = 0;
    ferry_get_strided(&word, (ferry_address){input, 1, 0}, &overlapping, NULL);
    int64_t term = word;
    setrlimit(RLIMIT_DATA, &usual);
    while (taken) block = *taken, free(taken), taken = block;
    ferry_get_strided(&word, (ferry_address){input, 1, 0}, &overlapping, NULL);
    term += word;
    ferry_accumulate((ferry_address){output, 0, 0}, &term, 8, FERRY_INT64, NULL, NULL);
  }
  if (ferry_tasks_end(pool) || ferry_get(&word, (ferry_address){output, 0, 0}, 8, NULL)) return 2;
  if (ferry_rank() == 0) dprintf(1, "%s: the pool ended with FERRY_OK, and the sum is %ld of 10\n", word == 10 ? "RIGHT" : "DEFECT", word);
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
timeout -s KILL 28 ferry run --nodes 2 -- ./test "$@" >log 2>&1
grep -m1 DEFECT log && exit 1
grep -m1 RIGHT log || { cat log; exit 2; }
