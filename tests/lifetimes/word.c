/* word RANK: that rank has a word. Each rank obeys the file order-RANK: `put N`, `get`, `add` or `end`.
 * The word is mirrored unless UNMIRRORED is set. */
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void obey(const char* order, ferry_address at) {
  ferry_status status;
  long word = order[0] == 'p' ? strtol(order + 3, NULL, 10) : 0;
  if (order[0] == 'g') {
    while ((status = ferry_get(&word, at, sizeof word, NULL)) == FERRY_ERR_UNREACHABLE) continue;
    dprintf(1, "the get gave %s and %ld\n", ferry_status_name(status), word);
    return;
  }
  if (order[0] == 'a') {
    dprintf(1, "the add gave %s\n", ferry_status_name(ferry_fetch_add(at, FERRY_INT64, 1, &word, NULL)));
    return;
  }
  status = ferry_put(at, &word, sizeof word, NULL);
  if (status == FERRY_OK)
    while ((status = ferry_fence()) == FERRY_ERR_TIMEOUT) continue;
  dprintf(1, "has put %ld, and the fence gave %s\n", word, ferry_status_name(status));
}

int main(int argc, char** argv) {
  ferry_segment segment;
  if (argc != 2 || ferry_init()) return 2;
  dprintf(1, "started\n");
  while (access("go", F_OK)) usleep(20000);
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = getenv("UNMIRRORED") != NULL};
  if (ferry_alloc(4096, &options, &segment)) return 2;
  const ferry_address at = {segment, (int)strtol(argv[1], NULL, 10), 0};
  const long first = 1;
  if (ferry_put(at, &first, sizeof first, NULL) || ferry_barrier()) return 2;
  dprintf(1, "ready\n");
  char name[32];
  snprintf(name, sizeof name, "order-%d", ferry_rank());
  for (;; usleep(20000)) {
    char order[32];
    FILE* file = fopen(name, "r");
    if (!file) continue;
    const char* line = fgets(order, sizeof order, file);
    fclose(file);
    if (!line) continue;
    unlink(name);
    if (order[0] == 'e') break;
    obey(order, at);
  }
  const ferry_status status = ferry_finalize();
  dprintf(1, "has ended with %s\n", ferry_status_name(status));
  return status != FERRY_OK;
}
