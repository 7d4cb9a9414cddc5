#include "fuzz/caller.h"

#include <poll.h>
#include <sys/socket.h>

#include "base/debug/check.h"

namespace ferry {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

struct AbstractName {
  sockaddr* address() { return reinterpret_cast<sockaddr*>(this); }

  sa_family_t family = AF_UNIX;
  char prefix[6] = {0, 'f', 'u', 'z', 'z', 0};
  Endpoint endpoint;
};

}  // namespace

Fd listen_tcp(Endpoint) {
  static std::atomic<std::uint64_t> last_port = 0;
  Fd fd(or_throw(socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0), "socket"));
  AbstractName name{.endpoint = {std::uint32_t(getpid()), std::uint16_t(1 + last_port++ % UINT16_MAX)}};
  FERRY_CHECK(bind(fd.get(), name.address(), sizeof name) == 0 && listen(fd.get(), 1024) == 0);
  return fd;
}

static Endpoint endpoint_by(decltype(getsockname) ask, int fd) {
  AbstractName name;
  socklen_t size = sizeof name;
  return ask(fd, name.address(), &size) == 0 ? name.endpoint : Endpoint{};
}

Endpoint local_endpoint(int fd) { return endpoint_by(getsockname, fd); }
Endpoint peer_endpoint(int fd) { return endpoint_by(getpeername, fd); }

Fd dial_tcp(Endpoint to) {
  Fd fd(socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0));
  AbstractName name{.endpoint = to};
  return connect(fd.get(), name.address(), sizeof name) == 0 ? std::move(fd) : Fd();
}

bool is_established(int fd) { return fd >= 0; }  // These sockets connect at once, or not at all.
bool stays_in_machine(int) { return true; }

Fd accept_tcp(int listener) { return Fd(accept4(listener, nullptr, nullptr, kSocketFlags)); }

Fd bind_udp(Endpoint at) {
  Fd fd(socket(AF_UNIX, SOCK_DGRAM | kSocketFlags, 0));
  AbstractName name{.endpoint = at};
  return bind(fd.get(), name.address(), sizeof name) == 0 ? std::move(fd) : Fd();
}

void send_udp(int fd, Endpoint to, Bytes datagram) {
  AbstractName name{.endpoint = to};
  sendto(fd, datagram.data(), datagram.size(), 0, name.address(), sizeof name);
}

namespace fuzz {

void Caller::send(Input& input) { send(input.below(4) < 3 ? unsent.size() : input.below(255) % (unsent.size() + 1)); }

void Caller::send(std::size_t count) {
  const ssize_t sent = ::send(socket.get(), unsent.data(), count, MSG_NOSIGNAL);
  if (sent > 0) unsent.erase(unsent.begin(), unsent.begin() + sent);
  if (sent < 0 && errno != EAGAIN) unsent.clear();
}

std::size_t Caller::receive(MutableBytes into, bool wait) {
  std::size_t received = 0;
  while (received < into.size()) {
    pollfd readable{.fd = socket.get(), .events = POLLIN};
    if (wait) TEMP_FAILURE_RETRY(poll(&readable, 1, -1));
    const ssize_t count = recv(socket.get(), &into[received], into.size() - received, 0);
    if (count <= 0) break;
    received += count;
  }
  return received;
}

void settle(Poller& poller) {
  for (int turns = 0; poller.wait({}, [] {}); ++turns) FERRY_CHECK(turns < 1000);
}

}  // namespace fuzz
}  // namespace ferry
