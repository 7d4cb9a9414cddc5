#include "net/tcp_progress.h"

// The C library's tcp_info lacks these fields, and the two headers cannot be included together.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace ferry {

std::uint64_t tcp_bytes_moved(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_bytes_acked + info.tcpi_bytes_received;
}

}  // namespace ferry
