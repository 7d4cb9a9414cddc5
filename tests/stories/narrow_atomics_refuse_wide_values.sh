#!/bin/bash
# Atomics on a FERRY_INT32 that holds 0 are given values that do not fit. Each must be refused, and store nothing.
# With CONTROL=1 there is only a comparison with 1.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >program.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char** arguments) {
  ferry_segment segment;
  if (ferry_init() || ferry_alloc(4, NULL, &segment)) return 1;
  const ferry_address at = {segment, 0, 0};
  int64_t old = -1;
  int32_t word;
  const ferry_status status = ferry_compare_swap(at, FERRY_INT32, atoi(arguments[1]) ? 1 : 1LL << 32, 7, &old, NULL);
  const int64_t wide = (1LL << 32) + 5;
  if (!atoi(arguments[1]) &&
      (status != FERRY_ERR_ARGUMENT || ferry_compare_swap(at, FERRY_INT32, 0, wide, &old, NULL) != status ||
       ferry_swap(at, FERRY_INT32, wide, &old, NULL) != status ||
       ferry_fetch_add(at, FERRY_INT32, wide, &old, NULL) != status))
    puts("accepted");
  if (ferry_get(&word, at, sizeof word, NULL)) return 1;
  printf("%s, old %d, word %d\n", ferry_status_name(status), (int)old, word);
  return ferry_finalize();
}
END
compile program
timeout 60 ferry run -- ./program "$CONTROL" >log 2>&1 || broken "the job failed"
grep -q 'word 0' log || fail "it stored, though the old value is not the expected one"
! grep -q accepted log || fail "a value was cut to 32 bits"
