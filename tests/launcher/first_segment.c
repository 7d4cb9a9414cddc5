/* Prints the handle of the job's first segment. */
#include <ferry.h>
#include <inttypes.h>
#include <stdio.h>

int main(void) {
  ferry_segment segment;
  if (ferry_init() != FERRY_OK || ferry_alloc(8, NULL, &segment) != FERRY_OK) return 7;
  if (ferry_rank() == 0) printf("the handle is %016" PRIx64 "\n", segment.id);
  return ferry_finalize() == FERRY_OK ? 0 : 7;
}
