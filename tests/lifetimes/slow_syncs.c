/* Preloaded, it makes each sync take 6 s while the file `slow` exists. etcd makes its system calls itself, so its own
 * disk stays quick. */
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((visibility("default"))) int fsync(int fd) {
  if (access("slow", F_OK) == 0) sleep(6);
  return (int)syscall(SYS_fsync, fd);
}
