// The three cases in which a connection does not keep to the pace that BBR sets, on a machine that uses BBR.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <string_view>

#include "base/sys/fd.h"
#include "net/tcp_progress.h"

namespace ferry {

inline bool uses_bbr(const Fd& socket) {
  char control[16] = {};
  socklen_t size = sizeof control - 1;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, control, &size);
  return std::string_view(control) == "bbr";
}

// BBR keeps a connection to the small share of the link that it has had so far, and takes seconds to find out that the
// whole job has stopped to wait for it. Control by loss fills the link at once. It is only for repairs, since it crawls
// on a link that loses packets.
inline void send_unpaced(const Fd& socket) {
  for (const std::string_view name : {"cubic", "reno"})
    if (setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) return;
}

// For a connection whose ends share a kernel. If its packets are larger than any wire's, they meet no queue that pacing
// could spare. But the end of each large message would wait for a timer (journal/cost-of-an-operation.md).
// BBR cannot be told not to pace, but the kernel takes a rate of 0 for none. The window still applies.
inline void skip_pacing_without_a_wire(const Fd& socket) {
  constexpr int kLargerThanOnAWire = 32 * 1024;
  int packet_bytes = 0;
  socklen_t size = sizeof packet_bytes;
  getsockopt(socket.get(), IPPROTO_IP, IP_MTU, &packet_bytes, &size);
  if (packet_bytes < kLargerThanOnAWire || !uses_bbr(socket)) return;
  const unsigned none = 0;
  setsockopt(socket.get(), SOL_SOCKET, SO_MAX_PACING_RATE, &none, sizeof none);
}

// After heavy losses BBR may take the link for policed, and keep to a packet a second for minutes, though the link is
// idle again (journal/bugs/bbr_keeps_connection_crawling.md). It forgets that if it is chosen anew.
inline void end_a_crawl(const Fd& socket) {
  if (!tcp_pace_crawls(socket.get()) || !uses_bbr(socket)) return;
  for (const std::string_view name : {"reno", "bbr"})
    setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

}  // namespace ferry
