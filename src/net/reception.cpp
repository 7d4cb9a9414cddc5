#include "net/reception.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>

namespace ferry {
namespace {

constexpr std::size_t kLookAhead = 1 * KiB;  // Among large payloads, which would be copied twice.

Reception nothing_after(ssize_t count) { return {.has_ended = count == 0 || (errno != EAGAIN && errno != EINTR)}; }

}  // namespace

Reception receive_plain(int socket, MutableBytes room, Decoder& decoder, Decoder::Sink& sink) {
  if (decoder.is_bulky()) room = room.first(kLookAhead);
  const MutableBytes window = decoder.window(sink);
  std::array parts{iovec{window.data(), window.size()}, iovec{room.data(), room.size()}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t count = recvmsg(socket, &message, MSG_DONTWAIT);
  if (count <= 0) return nothing_after(count);
  const std::size_t bytes = count, in_place = std::min(bytes, window.size());
  const bool intact =
      (in_place == 0 || decoder.filled(in_place, sink)) && decoder.feed(room.first(bytes - in_place), sink);
  return {!intact, intact && bytes == window.size() + room.size(), bytes};
}

Reception receive_encrypted(Tls& tls, MutableBytes room, Decoder& decoder, Decoder::Sink& sink) {
  const MutableBytes plain = room.first(Tls::kRecordBytes), records = room.subspan(Tls::kRecordBytes);
  const ssize_t count = tls.receive(records);
  if (count <= 0) return nothing_after(count);
  decoder.trust_payloads();
  bool intact = true;
  while (intact) {
    const MutableBytes window = decoder.window(sink), ahead = decoder.is_bulky() ? plain.first(kLookAhead) : plain;
    const std::size_t bytes = tls.read(window.empty() ? ahead : window);
    if (bytes == 0) break;
    intact = window.empty() ? decoder.feed(plain.first(bytes), sink) : decoder.filled(bytes, sink);
  }
  intact = intact && !tls.has_failed();
  return {!intact, intact && count == std::ssize(records), std::size_t(count)};
}

}  // namespace ferry
