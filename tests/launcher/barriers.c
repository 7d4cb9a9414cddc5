/* barriers FILE [RANK STATUS]
 *
 * Goes through barriers, with whoever survives, until FILE exists. RANK leaves at once, with STATUS. */
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int succeeded(ferry_status status) {
  if (status == FERRY_OK || status == FERRY_ERR_UNPROTECTED) return 1;
  if (status == FERRY_ERR_TIMEOUT || status == FERRY_ERR_RANKS_FAILED) return 0;
  printf("gives up: %s: %s\n", ferry_status_name(status), ferry_last_error());
  exit(7);
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (!succeeded(ferry_init())) return 7;
  const int rank = ferry_rank();
  while (!succeeded(ferry_barrier())) continue;
  printf("rank %d of %d is on node %d\n", rank, ferry_size(), ferry_node_of(rank));
  if (argc == 4 && rank == atoi(argv[2])) return atoi(argv[3]);

  for (int64_t done = 0; !done; usleep(10000)) {
    const int64_t mine = access(argv[1], F_OK) == 0;
    do done = mine;
    while (!succeeded(ferry_allreduce(&done, 1, FERRY_INT64, FERRY_MAX)));
  }
  ferry_status status;
  while ((status = ferry_finalize()) == FERRY_ERR_TIMEOUT) continue;
  succeeded(status); /* It is final even if ranks have failed. */
  printf("rank %d is done\n", rank);
  return 0;
}
