/* Preloaded, it stands in for a hung disk under the file `pids`: renaming to it waits while HUNG_DISK names a file. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rename(const char* from, const char* to) {
  const char *name = strrchr(to, '/'), *sign = getenv("HUNG_DISK");
  while (name != NULL && strcmp(name, "/pids") == 0 && sign != NULL && access(sign, F_OK) == 0) usleep(10000);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
