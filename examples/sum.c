#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>

static void check(ferry_status status) {
  if (status != FERRY_OK) fprintf(stderr, "%s\n", ferry_last_error()), exit(1);
}

int main(void) {
  ferry_segment segment;
  check(ferry_init());
  check(ferry_alloc(sizeof(double), NULL, &segment)); /* every rank exposes one double */
  ferry_address total = {.segment = segment, .rank = 0, .offset = 0};
  double mine = ferry_rank() + 1, sum;
  check(ferry_accumulate(total, &mine, sizeof mine, FERRY_DOUBLE, NULL, NULL)); /* rank 0 takes no part */
  check(ferry_barrier()); /* now every addition is visible, and on a second node */
  check(ferry_get(&sum, total, sizeof sum, NULL));
  if (ferry_rank() == 0) printf("1 + ... + %d = %g\n", ferry_size(), sum);
  check(ferry_finalize());
}
