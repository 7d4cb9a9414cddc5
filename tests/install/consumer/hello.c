#include <ferry.h>
#include <stdio.h>

int main(void) {
  if (ferry_init() != FERRY_OK) return fprintf(stderr, "%s\n", ferry_last_error()), 1;
  if (ferry_rank() == 0) printf("hello from %d\n", ferry_size());
  return ferry_finalize() != FERRY_OK;
}
