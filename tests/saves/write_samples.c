/* The saves from C in the archives. In a job of three ranks it writes `uneven`, and in a job of one `long`. */
#include <ferry.h>
#include <stdlib.h>

static void save(const char* path, size_t bytes) {
  const ferry_alloc_options options = {.size = sizeof options, .sums = FERRY_SUMS_EXACT, .quantum = 0.25};
  unsigned char* const part = malloc(bytes + 1);
  ferry_segment segment;
  if (part == NULL || ferry_alloc(bytes, &options, &segment) != FERRY_OK) abort();
  for (size_t i = 0; i < bytes; ++i) part[i] = (i + ferry_rank()) % 251;
  if (bytes > 0 && ferry_put((ferry_address){segment, ferry_rank(), 0}, part, bytes, NULL) != FERRY_OK) abort();
  for (int time = 0; time < 2; ++time)
    if (ferry_save(segment, path) != FERRY_OK) abort();
  free(part);
}

int main(void) {
  const size_t uneven[] = {1001, 0, 70000};
  if (ferry_init() != FERRY_OK) return 1;
  if (ferry_size() == 3) save("uneven", uneven[ferry_rank()]);
  if (ferry_size() == 1) save("long", (4 << 20) + 5);
  return ferry_finalize();
}
