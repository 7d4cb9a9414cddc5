/* A preloaded library that hides from one node the time for which it was frozen. frozen_reader.c tells it how long. */
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long* shared; /* A process group, and the seconds that its clock has missed. */

__attribute__((constructor)) static void open_shared(void) {
  const char* path = getenv("CLOCK_FILE");
  const int fd = path ? open(path, O_RDONLY) : -1;
  if (fd < 0) abort();
  shared = mmap(NULL, 4096, PROT_READ, MAP_SHARED, fd, 0);
  close(fd);
}

int clock_gettime(clockid_t clock_id, struct timespec* tp) {
  const int result = (int)syscall(SYS_clock_gettime, clock_id, tp);
  if (clock_id == CLOCK_BOOTTIME && shared && shared[1] && shared[0] == getpgrp()) tp->tv_sec -= shared[1];
  return result;
}
