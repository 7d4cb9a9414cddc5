#!/bin/bash
# K5, what is left. Rank 0's mirror is being drained. The view store begins to hang just as the move's proposal reaches it (a preloaded library stops
# the launcher then). The node with the third copy dies unreported, the move lands, and the healthy mirror drops its copy. A second crash then loses
# fenced data, which without the drain would have survived both.
# Cause: View::move_shard forgets the old mirror at `move`, however old that proposal is.
# Tried: keeping the old mirror until `handed_over`. The same loss follows if the store hangs on that event.
# Fix: let the old mirror drop its copy only on the holders' direct word after the move has landed, and ask it before the shard counts as lost.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >hang.c <<'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* An event of the kind `move` from node 0, whose status names a transfer. The store is the first to receive it. */
static ssize_t look(const void* data, ssize_t bytes) {
  if (bytes > 0 && bytes < 512 && memmem(data, bytes, "\6\0\0\0\0\0\0\0", 8) &&
      memmem(data, bytes, "\1\0\0\0\1\0\0\x80", 8) && !strcmp(program_invocation_short_name, "ferry") &&
      open("hangs", O_CREAT | O_EXCL | O_WRONLY, 0600) >= 0)
    kill(getpid(), SIGSTOP);
  return bytes;
}
ssize_t recv(int fd, void* data, size_t size, int flags) { return look(data, syscall(SYS_recvfrom, fd, data, size, flags, 0, 0)); }
ssize_t read(int fd, void* data, size_t size) { return look(data, syscall(SYS_read, fd, data, size)); }
END
cc -shared -fPIC -include errno.h -D_GNU_SOURCE -w hang.c -o hang.so || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
enum { kBytes = 64 << 20 };
static void end(int code, const char* text) { FILE* f = fopen("result", "w"); fprintf(f, "%d %s\n", code, text); fclose(f); }
static uint64_t received(void) { ferry_counters c = {sizeof c}; return ferry_node_counters(&c), c.bytes_received; }
int main(int argc, char** argv) {
  ferry_segment s;
  ferry_status status;
  int64_t groups[4] = {0}, value = 42;
  char text[400];
  if (ferry_init()) return 2;
  const int me = ferry_rank();
  if (ferry_alloc(me == 0 ? kBytes : 0, NULL, &s)) return 2;
  if (me == 0 && ferry_fill((ferry_address){s, 0, 0}, kBytes, FERRY_INT64, &value, NULL)) return 2;
  groups[me] = getpgrp(); /* A node is a process group. */
  if (ferry_allreduce(groups, 4, FERRY_INT64, FERRY_SUM)) return 2;
  if (me >= 2) { /* One of these gets the third copy. */
    const uint64_t before = received();
    while (received() < before + (16 << 20) && access("third", F_OK)) usleep(500);
    if (access("third", F_OK)) {
      while (access("hangs", F_OK)) usleep(500);
      FILE* f = fopen("third.new", "w");
      fprintf(f, "%d\n", me), fclose(f), rename("third.new", "third");
    }
  }
  if (me == 1) {
    int third = 0;
    sprintf(text, "ferry drain local-%d 1 --no-wait >/dev/null &", (int)getppid());
    if (system(text)) return 2;
    for (int tries = 0; access("third", F_OK); usleep(1000))
      if (++tries == 20000) return kill(getppid(), SIGCONT), end(2, "no third copy was made"), 2;
    if (fscanf(fopen("third", "r"), "%d", &third) != 1) return 2;
    sleep(1), kill(-groups[third], SIGSTOP); /* As good as dead: it never wakes. */
    sleep(1), kill(getppid(), SIGCONT);
    sleep(1), kill(-groups[0], SIGKILL), kill(-groups[third], SIGKILL);
  }
  while (ferry_barrier() == FERRY_ERR_TIMEOUT) continue;
  if (me == 1) {
    value = 0;
    while ((status = ferry_get(&value, (ferry_address){s, 0, 0}, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
    sprintf(text, "rank 0's old mirror never had a fault, and a get gives %s, value %d", ferry_status_name(status), (int)value);
    end(status != FERRY_OK || value != 42, text);
  }
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
FERRY_LEASE=5s timeout -s KILL 28 env LD_PRELOAD=$PWD/hang.so ferry run --nodes 4 --survive -- ./test "$@" >log 2>&1
read -r code text <result || { cat log; echo "the job gave no result"; exit 2; }
[ "$code" = 1 ] && echo "DEFECT: $text" || echo "$text"
exit "$code"
