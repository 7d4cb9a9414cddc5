#include "net/local.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>

namespace ferry {
namespace {

// A new socket, after bind or connect.
Fd socket_at(const std::string& name, int (*attach)(int, const sockaddr*, socklen_t), const char* complaint) {
  Fd fd(or_throw(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), complaint));
  sockaddr_un address{.sun_family = AF_UNIX};
  const socklen_t size =
      offsetof(sockaddr_un, sun_path) + 1 + name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  or_throw(TEMP_FAILURE_RETRY(attach(fd.get(), reinterpret_cast<const sockaddr*>(&address), size)), complaint);
  return fd;
}

}  // namespace

Fd listen_for_ranks(const std::string& name) {
  const char* complaint = "cannot make a socket for the ranks";
  Fd listener = socket_at(name, bind, complaint);
  or_throw(listen(listener.get(), kRankBacklog), complaint);
  return listener;
}

Fd connect_to_agent(const std::string& name) {
  Fd fd = socket_at(name, connect, "cannot reach this node's agent");
  if (!is_of_same_user(fd))
    throw std::system_error(EACCES, std::generic_category(), "another user listens in the place of this node's agent");
  return fd;
}

bool is_of_same_user(const Fd& connection) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid();
}

std::pair<Fd, Fd> make_lifeline() {
  int ends[2];
  or_throw(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends), "cannot make an agent's lifeline");
  return {Fd(ends[0]), Fd(ends[1])};
}

}  // namespace ferry
