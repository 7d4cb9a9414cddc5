/* late_rank FILE
 *
 * Finalises at once, and ends when FILE exists. Until then, a child of rank 0 keeps that rank's node in the job. */
#include <ferry.h>
#include <stdio.h>
#include <unistd.h>

static void await(const char* file) {
  while (access(file, F_OK) != 0) usleep(10000);
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (argc != 2 || ferry_init() != FERRY_OK) return 7;
  if (ferry_rank() == 0 && fork() == 0) await(argv[1]), _exit(0);
  ferry_status status;
  while ((status = ferry_finalize()) == FERRY_ERR_TIMEOUT) continue;
  if (status != FERRY_OK) return 7;
  puts("has finalised");
  await(argv[1]);
  puts("has written its results");
  return 0;
}
