// Messages on a Unix socket that carry descriptors.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "base/data/bytes.h"
#include "base/sys/fd.h"

namespace ferry {

inline constexpr std::size_t kMaxDescriptors = 32;

// As sendmsg.
inline ssize_t send_with_descriptors(int socket, Bytes bytes, std::span<const int> descriptors) {
  iovec part{const_cast<std::byte*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  alignas(cmsghdr) char control[CMSG_SPACE(kMaxDescriptors * sizeof(int))] = {};
  if (!descriptors.empty()) {
    message.msg_control = control;
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {CMSG_LEN(descriptors.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  return sendmsg(socket, &message, MSG_NOSIGNAL);
}

// Nothing unless a whole T came. If the process has no room for all its descriptors, it gets none.
template <class T>
std::optional<T> receive_with_descriptors(int socket, std::vector<Fd>& descriptors, int flags = 0) {
  T value;
  iovec part{&value, sizeof value};
  alignas(cmsghdr) char control[CMSG_SPACE(kMaxDescriptors * sizeof(int))];
  msghdr message{.msg_iov = &part, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  descriptors.clear();
  const ssize_t count = TEMP_FAILURE_RETRY(recvmsg(socket, &message, flags | MSG_CMSG_CLOEXEC));
  if (count < 0) return std::nullopt;
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message))
    for (std::size_t at = 0; CMSG_LEN(at) < header->cmsg_len; at += sizeof(int))
      descriptors.emplace_back(load<int>(CMSG_DATA(header) + at));
  if (count != sizeof value || (message.msg_flags & MSG_CTRUNC) != 0) descriptors.clear();
  return count == sizeof value && (message.msg_flags & MSG_TRUNC) == 0 ? std::optional(value) : std::nullopt;
}

}  // namespace ferry
