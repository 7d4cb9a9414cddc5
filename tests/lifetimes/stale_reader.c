/* stale_reader DIRECTORY [close]
 *
 * Rank 0 reads its own memory for as long as it can; with `close`, after closing its descriptors as a daemon does.
 * Once DIRECTORY/write exists, rank 2 overwrites that memory, fences, and waits for DIRECTORY/finish. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>

static int exists(const char* name) { return access(name, F_OK) == 0; }

static void await(const char* name) {
  while (!exists(name)) usleep(1000);
}

static void read_on(ferry_address at) {
  for (int64_t value = 0;; usleep(200)) {
    const int fenced = exists("fenced");
    if (ferry_get(&value, at, sizeof value, NULL) != FERRY_OK || value != 0) return;
    if (fenced) {
      puts("a stale get");
      return;
    }
  }
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  ferry_segment segment;
  if (chdir(argv[1]) != 0 || ferry_init() != FERRY_OK || ferry_alloc(8, NULL, &segment) != FERRY_OK) return 1;
  const ferry_address at = {segment, 0, 0};
  const int rank = ferry_rank();
  int64_t value;
  if (rank == 0) ferry_get(&value, at, sizeof value, NULL); /* Waits for the lease. */
  ferry_barrier();
  if (rank == 0 && argc == 3) closefrom(3);
  printf("rank %d of 3\n", rank);

  if (rank == 0) {
    read_on(at);
    puts("the reader has stopped");
    _exit(0);
  }
  if (rank == 2) {
    await("write");
    value = 1;
    ferry_put(at, &value, sizeof value, NULL);
    ferry_status status;
    do status = ferry_fence();
    while (status == FERRY_ERR_TIMEOUT);
    close(creat("fenced", 0600));
    printf("the fence gave %s\n", ferry_status_name(status));
  }
  await("finish");
  _exit(0);
}
