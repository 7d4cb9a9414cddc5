#!/bin/bash
# The README's loop, with a mirrored output and an unmirrored input. One of four nodes crashes. The tasks' gets of its part give
# FERRY_ERR_LOST, and they add whatever their buffer held. The pool ends with FERRY_ERR_RANKS_FAILED, which says that the sums
# are complete, and they are wrong. A task's write to the same memory would have made it end with FERRY_ERR_LOST.
# Cause: only a read that times out spoils a run. One that meets lost memory is noted nowhere.
# Fix: a call by which a task says that it has seen the loss; without it, FERRY_ERR_LOST at the end.
# With the argument `control`, the input is mirrored.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = argc == 1};
  ferry_segment input, output;
  ferry_tasks pool;
  int64_t task, word;
  if (ferry_init() || ferry_alloc(8, &options, &input) || ferry_alloc(8, NULL, &output)) return 2;
  word = ferry_rank() + 1;
  if (ferry_put((ferry_address){input, ferry_rank(), 0}, &word, 8, NULL) || ferry_tasks_begin(400, &output, 1, &pool)) return 2;
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    if (ferry_rank() == 3 && task > 20) kill(0, SIGKILL); /* A node is a process group. */
    ferry_get(&word, (ferry_address){input, task % 4, 0}, 8, NULL);
    usleep(10000);
    ferry_accumulate((ferry_address){output, 0, 0}, &word, 8, FERRY_INT64, NULL, NULL);
  }
  const ferry_status ended = ferry_tasks_end(pool);
  if ((ended != FERRY_ERR_RANKS_FAILED && ended != FERRY_ERR_LOST) || ferry_get(&word, (ferry_address){output, 0, 0}, 8, NULL))
    return 2;
  dprintf(1, "%s: the pool ended with %s, and the sum is %ld of 1000\n", ended == FERRY_ERR_LOST || word == 1000 ? "RIGHT" : "DEFECT",
          ferry_status_name(ended), word);
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
timeout -s KILL 28 ferry run --nodes 4 --survive -- ./test "$@" >log 2>&1
grep -m1 DEFECT log && exit 1
grep -m1 RIGHT log || { cat log; exit 2; }
