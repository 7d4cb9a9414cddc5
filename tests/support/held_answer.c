/* A preloaded library. While there is a file `hold`, a thread on machine 1 that has received keys from etcd stays in
 * that call, and makes the file `held`. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

static int is_on_machine_1(int fd) {
  struct sockaddr_in own = {0};
  socklen_t size = sizeof own;
  return getsockname(fd, (struct sockaddr*)&own, &size) == 0 && own.sin_addr.s_addr == inet_addr("192.0.2.2");
}

ssize_t recv(int fd, void* buf, size_t n, int flags) {
  const ssize_t size = recvfrom(fd, buf, n, flags, NULL, NULL);
  if (size <= 0 || access("hold", F_OK) || !memmem(buf, size, "\"kvs\"", 5) || !is_on_machine_1(fd)) return size;
  close(creat("held", 0600));
  while (access("hold", F_OK) == 0) usleep(10000);
  return size;
}
