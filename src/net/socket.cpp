#include "net/socket.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "net/descriptor_refusals.h"

namespace ferry {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

sockaddr_in address_of(Endpoint endpoint) {
  return {.sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(endpoint.address)}};
}

void enable(int fd, int level, int option) {
  const int on = 1;
  setsockopt(fd, level, option, &on, sizeof on);
}

Fd listen_with(Endpoint at, std::initializer_list<int> options) {
  const std::string what = "cannot listen on " + to_string(at);
  Fd fd(or_throw(socket(AF_INET, SOCK_STREAM | kSocketFlags, 0), what));
  for (const int option : options) enable(fd.get(), SOL_SOCKET, option);
  const sockaddr_in address = address_of(at);
  or_throw(bind(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), what);
  or_throw(listen(fd.get(), 65535), what);
  return fd;
}

}  // namespace

// Connections inherit SO_REUSEADDR, and without it they would bar the port for a minute after their end. It is set
// late where the system chooses, so that this does not choose a port that somebody has bound.
Fd listen_tcp(Endpoint at) {
  if (at.port != 0) return listen_with(at, {SO_REUSEADDR});
  Fd fd = listen_with(at, {});
  enable(fd.get(), SOL_SOCKET, SO_REUSEADDR);
  return fd;
}

// SO_REUSEADDR shares a port that does not listen with anybody, and SO_REUSEPORT only with the same user.
Fd hold_port(Endpoint at) {
  Fd fd = listen_tcp(at);
  const int off = 0;
  setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &off, sizeof off);
  shutdown(fd.get(), SHUT_RD);
  enable(fd.get(), SOL_SOCKET, SO_REUSEPORT);
  return fd;
}

Fd listen_on_held_port(Endpoint at) { return listen_with(at, {SO_REUSEADDR, SO_REUSEPORT}); }

static Endpoint endpoint_by(decltype(getsockname) ask, int fd) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  ask(fd, reinterpret_cast<sockaddr*>(&address), &size);
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

Endpoint local_endpoint(int fd) { return endpoint_by(getsockname, fd); }
Endpoint peer_endpoint(int fd) { return endpoint_by(getpeername, fd); }

Fd dial_tcp(Endpoint to) {
  Fd fd(socket(AF_INET, SOCK_STREAM | kSocketFlags, 0));
  if (!fd) {
    note_descriptor_refusal();
    return {};
  }
  enable(fd.get(), IPPROTO_TCP, TCP_NODELAY);
  const sockaddr_in address = address_of(to);
  if (connect(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0 && errno != EINPROGRESS)
    return {};
  return fd;
}

bool is_established(int fd) {
  sockaddr_in peer;
  socklen_t size = sizeof peer;
  return getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &size) == 0;
}

bool stays_in_machine(int dialled) {
  const Endpoint peer = peer_endpoint(dialled);
  return peer != Endpoint{} && peer.address == local_endpoint(dialled).address;
}

Fd accept_tcp(int listener) {
  for (;;) {
    Fd fd(accept4(listener, nullptr, nullptr, kSocketFlags));
    if (fd) enable(fd.get(), IPPROTO_TCP, TCP_NODELAY);
    if (!fd) note_descriptor_refusal();
    if (fd || (errno != ECONNABORTED && errno != EINTR)) return fd;
  }
}

Fd bind_udp(Endpoint at) {
  Fd fd(socket(AF_INET, SOCK_DGRAM | kSocketFlags, 0));
  const sockaddr_in address = address_of(at);
  if (!fd || bind(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) return {};
  return fd;
}

void send_udp(int fd, Endpoint to, Bytes datagram) {
  const sockaddr_in address = address_of(to);
  sendto(fd, datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

std::string host_name() {
  char name[256] = "";
  gethostname(name, sizeof name - 1);
  return name;
}

std::string to_string(Endpoint endpoint) {
  const in_addr address{htonl(endpoint.address)};
  char text[INET_ADDRSTRLEN];
  return inet_ntop(AF_INET, &address, text, sizeof text) + (':' + std::to_string(endpoint.port));
}

}  // namespace ferry
