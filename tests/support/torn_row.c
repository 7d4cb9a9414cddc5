/* torn_row CALL START BYTES ELEMENT SECONDS: rank 0 keeps putting, filling or getting a row of each rank in turn, while
 * rank 1 puts and gets the 8 bytes at offset ELEMENT. All that is written there has 8 equal bytes. It prints TORN if
 * any differ. */
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return (double)t.tv_sec + (double)t.tv_nsec * 1e-9;
}

static void must(ferry_status status) {
  if (status == FERRY_OK) return;
  dprintf(2, "%s\n", ferry_last_error());
  _Exit(2);
}

static int is_torn(const unsigned char* element) {
  if (memcmp(element, element + 1, 7) == 0) return 0;
  dprintf(1, "TORN: %02x to %02x\n", element[0], element[7]);
  return 1;
}

/* Works on the row for about a millisecond. `at` is where the element lies in it. */
static int race(char call, ferry_address row, size_t bytes, size_t at, unsigned char* buffer) {
  static int calls = 0;
  int torn = 0;
  for (const double end = now() + 1e-3; !torn && now() < end;) {
    memset(buffer, 128 * ferry_rank() + ++calls % 100, call == 'f' ? 8 : bytes);
    if (call == 'p') must(ferry_put(row, buffer, bytes, NULL));
    if (call == 'f') must(ferry_fill(row, bytes, FERRY_DOUBLE, buffer, NULL));
    const ferry_address element = {row.segment, row.rank, row.offset + at};
    must(call == 'g' ? ferry_get(buffer, row, bytes, NULL) : ferry_get(buffer + at, element, 8, NULL));
    torn = is_torn(buffer + at);
  }
  return torn;
}

int main(int argc, char** argv) {
  if (argc != 6) return 2;
  const size_t start = strtoul(argv[2], NULL, 10);
  const size_t bytes = strtoul(argv[3], NULL, 10);
  const size_t element = strtoul(argv[4], NULL, 10);
  unsigned char* const buffer = malloc(bytes);
  ferry_segment segment;
  must(ferry_init());
  must(ferry_alloc(start + bytes, NULL, &segment));
  const double end = now() + strtod(argv[5], NULL);
  int32_t stop = 0;
  for (int round = 0; !stop; ++round) {
    const int owner = round % ferry_size();
    if (ferry_rank() == 0)
      stop = race(argv[1][0], (ferry_address){segment, owner, start}, bytes, element - start, buffer);
    if (ferry_rank() == 1) stop = race('p', (ferry_address){segment, owner, element}, 8, 0, buffer);
    stop |= round >= 2 * ferry_size() && now() > end;
    must(ferry_allreduce(&stop, 1, FERRY_INT32, FERRY_MAX));
  }
  free(buffer);
  return ferry_finalize();
}
