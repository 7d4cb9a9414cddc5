/* allocate_twice FOLDER: allocates and fills 4 MiB a rank once FOLDER/0 exists, and again once FOLDER/1 does. */
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static unsigned char bytes[4 << 20];

int main(int argc, char** argv) {
  if (argc != 2 || chdir(argv[1]) != 0 || ferry_init() != FERRY_OK) return 2;
  for (size_t i = 0; i < sizeof bytes; ++i) bytes[i] = (unsigned char)random();
  for (char step[] = "0"; step[0] <= '1'; ++step[0]) {
    printf("awaits %s\n", step);
    fflush(stdout);
    while (access(step, F_OK) != 0) usleep(20000);
    ferry_address own = {.rank = ferry_rank()};
    ferry_status status = ferry_alloc(sizeof bytes, NULL, &own.segment);
    if (status != FERRY_OK) return printf("allocation %s gave %d\n", step, status), 1;
    do status = ferry_put(own, bytes, sizeof bytes, NULL);
    while (status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_TIMEOUT);
    while (ferry_barrier() == FERRY_ERR_TIMEOUT) continue;
  }
  return ferry_finalize() != FERRY_OK;
}
