#!/bin/bash
# A rank locks again and again, and each time puts back a whole record with the mutex in it. A waiter times out, though no
# hold is long. With CONTROL=1 the access leaves out the mutex's word.
# Cause: the put wipes the waiter's mark just before the unlock looks for it. Python's blocks keep it.
# A fix: puts that pass over the words of the mutexes that their rank holds.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >record.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const size_t from = 8 * atoi(argv[1]);
  ferry_segment segment;
  if (ferry_init() || ferry_alloc(24, NULL, &segment)) return 2;
  const ferry_address mutex = {segment, 0, 0}, record = {segment, 0, from}, done = {segment, 0, 16};
  if ((ferry_rank() == 0 && ferry_lock(mutex)) || ferry_barrier()) return 2;
  if (ferry_rank() == 0) {
    for (int64_t is_done = 0; !is_done;) {
      void* pointer;
      if (ferry_unlock(mutex) || ferry_lock(mutex) || ferry_access_begin(record, 16 - from, FERRY_WRITE, &pointer)) return 2;
      usleep(300000);
      if (ferry_access_end(pointer) || ferry_get(&is_done, done, 8, NULL)) return 2;
    }
    if (ferry_unlock(mutex)) return 2;
  } else {
    int locks = 0;
    for (; locks < 5 && !usleep(500000) && ferry_lock(mutex) == FERRY_OK; ++locks) ferry_unlock(mutex);
    printf("waiter: %s\n", locks == 5 ? "let in" : ferry_last_error());
    if (ferry_put(done, &(int64_t){1}, 8, NULL)) return 2;
  }
  return ferry_finalize();
}
END
compile record
timeout -s KILL 100 ferry run --ranks-per-node 2 -- ./record "$CONTROL" >log 2>&1 || broken "the job failed"
! grep -q 'waiter: .*still holds' log || fail "the waiter was shut out"
grep -q 'waiter: let in' log || broken "the lock failed for another reason"
