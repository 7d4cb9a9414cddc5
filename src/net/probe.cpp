#include "net/probe.h"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include "net/socket.h"

namespace ferry {

Probe::Probe(Endpoint to) : socket_(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  const int on = 1;
  setsockopt(socket_.get(), IPPROTO_IP, IP_RECVERR, &on, sizeof on);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(to.port), .sin_addr = {htonl(to.address)}};
  if (connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) error_ = errno;
}

// A firewall's "port unreachable" gives the same error as a reset, but also leaves a report in the error queue.
bool Probe::was_reset() const {
  int error = error_;
  socklen_t size = sizeof error;
  if (error == EINPROGRESS) getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  msghdr report{};
  return error == ECONNREFUSED && recvmsg(socket_.get(), &report, MSG_ERRQUEUE) < 0;
}

bool Probe::was_accepted() const { return is_established(socket_.get()); }

bool Probe::is_unanswered() const {
  pollfd answered{socket_.get(), POLLOUT};
  return error_ == EINPROGRESS && poll(&answered, 1, 0) == 0;
}

bool Probe::is_held_open() const {
  pollfd closed{socket_.get(), POLLRDHUP};
  return was_accepted() && poll(&closed, 1, 0) <= 0;
}

bool is_free_here(Endpoint endpoint) {
  try {
    return endpoint.port != 0 && listen_tcp(endpoint);
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace ferry
