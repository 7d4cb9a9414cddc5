// Preloaded into a job. While the board says so, it cuts a send on a TCP socket at a random byte and resets the
// connection, which also discards whatever either kernel still holds of it. Or it flips one bit of a send.
#include <dlfcn.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <optional>
#include <random>
#include <vector>

#include "faults/board.h"

namespace {

using ferry::test::Board;

bool is_tcp(int socket) {
  int domain = 0, type = 0;
  socklen_t length = sizeof domain;
  return getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &length) == 0 && domain == AF_INET &&
         getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &length) == 0 && type == SOCK_STREAM;
}

// If this send is to be damaged, calls gather(to) for its bytes, and sends them with one bit flipped.
template <class Gather>
std::optional<ssize_t> send_damaged(int socket, size_t bytes, Gather gather) {
  static Board* const board = Board::map(std::getenv(ferry::test::kDirectoryVariable));
  thread_local std::minstd_rand random(gettid());

  const uint32_t one_in = board->damage_one_send_in;
  if (one_in == 0 || bytes == 0 || bytes < board->damage_from_bytes || random() % one_in != 0 || !is_tcp(socket))
    return std::nullopt;
  std::vector<char> copy(bytes);
  gather(copy.data());
  const uint64_t word = board->damage_only_word;
  if (word != 0 && memmem(copy.data(), bytes, &word, sizeof word) == nullptr) return std::nullopt;
  copy[random() % bytes] ^= 1 << random() % 8;
  ++board->damaged;
  return sendto(socket, copy.data(), bytes, MSG_NOSIGNAL | MSG_DONTWAIT, nullptr, 0);
}

// Calls send(limit), which sends at most that many of the `bytes`.
template <class Send>
ssize_t send_or_reset(int socket, size_t bytes, Send send) {
  static Board* const board = Board::map(std::getenv(ferry::test::kDirectoryVariable));
  thread_local std::minstd_rand random(gettid());

  const uint32_t one_in = board->reset_one_send_in;
  int domain = 0;
  socklen_t length = sizeof domain;
  if (one_in == 0 || random() % one_in != 0 || getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &length) != 0 ||
      domain != AF_INET)
    return send(bytes);

  const ssize_t sent = send(random() % (bytes + 1));
  const sockaddr nowhere = {AF_UNSPEC};  // Connecting to this aborts a connection, and keeps the descriptor.
  connect(socket, &nowhere, sizeof nowhere);
  ++board->resets;
  errno = ECONNRESET;
  return sent > 0 ? sent : -1;
}

ssize_t send_or_reset(int socket, const msghdr* message, int flags) {
  static const auto real = reinterpret_cast<decltype(&sendmsg)>(dlsym(RTLD_NEXT, "sendmsg"));
  size_t bytes = 0;
  for (size_t i = 0; i < message->msg_iovlen; ++i) bytes += message->msg_iov[i].iov_len;
  const auto gather = [&](char* to) {
    for (size_t i = 0; i < message->msg_iovlen; ++i)
      to = std::copy_n(static_cast<const char*>(message->msg_iov[i].iov_base), message->msg_iov[i].iov_len, to);
  };
  if (const auto sent = send_damaged(socket, bytes, gather)) return *sent;
  return send_or_reset(socket, bytes, [&](size_t keep) {
    if (keep == bytes) return real(socket, message, flags);
    std::vector<iovec> parts(message->msg_iov, message->msg_iov + message->msg_iovlen);
    for (iovec& part : parts) keep -= part.iov_len = std::min(part.iov_len, keep);
    const msghdr cut = {.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    return real(socket, &cut, flags | MSG_NOSIGNAL);
  });
}

}  // namespace

extern "C" [[gnu::visibility("default")]] ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  return send_or_reset(socket, message, flags);
}

extern "C" [[gnu::visibility("default")]] ssize_t send(int socket, const void* data, size_t bytes, int flags) {
  iovec part = {const_cast<void*>(data), bytes};
  const msghdr message = {.msg_iov = &part, .msg_iovlen = 1};
  return send_or_reset(socket, &message, flags);
}

extern "C" [[gnu::visibility("default")]] ssize_t sendfile(int socket, int file, off_t* offset, size_t bytes) noexcept {
  static const auto real = reinterpret_cast<decltype(&sendfile)>(dlsym(RTLD_NEXT, "sendfile"));
  if (const auto sent = send_damaged(socket, bytes, [&](char* to) { (void)!pread(file, to, bytes, *offset); }))
    return *sent;
  return send_or_reset(socket, bytes, [&](size_t keep) { return real(socket, file, offset, keep); });
}
