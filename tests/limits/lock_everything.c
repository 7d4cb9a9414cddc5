// For LD_PRELOAD, which is how a site locks the memory of programs that do not do it themselves.
#include <stdlib.h>
#include <sys/mman.h>

__attribute__((constructor)) static void lock_everything(void) {
  if (mlockall(MCL_CURRENT | MCL_FUTURE) != 0) abort();
}
