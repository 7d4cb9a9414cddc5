/* unlaunched_rank DIRECTORY RANK RANKS [STEP]
 *
 * A rank as under MPI, which meets the others through files. With STEP it is killed after that many exchanges.
 * Otherwise it exposes its number, unmirrored, and obeys the files that appear in DIRECTORY:
 *   put-RANK   starts a put to the last rank
 *   read-RANK  reads every rank's number, and exits */
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int me, ranks, step, fatal_step = -1;

static int allgather(void* context, const void* mine, void* all, size_t bytes) {
  (void)context;
  char draft[32], name[32];
  snprintf(draft, sizeof draft, "draft-%d", me);
  snprintf(name, sizeof name, "%d-%d", ++step, me);
  FILE* file = fopen(draft, "w");
  fwrite(mine, 1, bytes, file);
  fclose(file);
  rename(draft, name);
  for (int rank = 0; rank < ranks; ++rank) {
    snprintf(name, sizeof name, "%d-%d", step, rank);
    while ((file = fopen(name, "r")) == NULL) usleep(1000);
    if (fread((char*)all + rank * bytes, 1, bytes, file) != bytes) abort();
    fclose(file);
  }
  if (step == fatal_step) raise(SIGKILL);
  return 0;
}

static int broadcast(void* context, void* data, size_t bytes, int root) {
  char all[ranks][bytes];
  allgather(context, data, all, bytes);
  memcpy(data, all[root], bytes);
  return 0;
}

static int is_told_to(const char* verb) {
  char name[32];
  snprintf(name, sizeof name, "%s-%d", verb, me);
  return unlink(name) == 0;
}

static void require(ferry_status status) {
  if (status == FERRY_OK) return;
  printf("%s: %s\n", ferry_status_name(status), ferry_last_error());
  _exit(7);
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (chdir(argv[1]) != 0) return 1;
  me = atoi(argv[2]);
  ranks = atoi(argv[3]);
  if (argc == 5) fatal_step = atoi(argv[4]);
  const ferry_bootstrap bootstrap = {sizeof bootstrap, me, ranks, NULL, allgather, broadcast};
  require(ferry_init_with(&bootstrap));
  printf("joined after %d steps\n", step);

  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = 1};
  ferry_segment segment;
  int number = me;
  require(ferry_alloc(2 * sizeof number, &options, &segment));
  require(ferry_put((ferry_address){segment, me, 0}, &number, sizeof number, NULL));
  require(ferry_barrier());
  puts("ready");

  for (; !is_told_to("read"); usleep(1000)) {
    if (!is_told_to("put")) continue;
    require(ferry_put((ferry_address){segment, ranks - 1, sizeof number}, &number, sizeof number, NULL));
    puts("has put");
  }
  for (int rank = 0; rank < ranks; ++rank) {
    require(ferry_get(&number, (ferry_address){segment, rank, 0}, sizeof number, NULL));
    if (number != rank) _exit(8);
  }
  _exit(0);
}
