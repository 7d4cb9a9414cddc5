#include "net/tcp_progress.h"

// The C library's tcp_info lacks these fields, and the two headers cannot be included together.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstddef>

namespace ferry {

std::uint64_t tcp_bytes_moved(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_bytes_acked + info.tcpi_bytes_received;
}

std::size_t tcp_unacknowledged(int socket) {
  int bytes = 0;
  ioctl(socket, SIOCOUTQ, &bytes);
  return bytes;
}

bool tcp_pace_crawls(int socket) {
  constexpr std::uint64_t kCrawl = 64'000, kFarBelow = 8;  // The first is in bytes a second.
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  const std::uint64_t pace = info.tcpi_pacing_rate, window = std::uint64_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss;
  const bool is_slow = pace != 0 && pace < kCrawl;  // At 0 it is not paced.
  return is_slow && info.tcpi_notsent_bytes > 0 && kFarBelow * pace * info.tcpi_rtt < window * 1'000'000;
}

// A packet that was sent again and arrived twice was only late. Linux tells of those from 4.19 on.
PacketCounts tcp_packets(int socket) {
  struct {
    std::byte older[offsetof(tcp_info, tcpi_sndbuf_limited) + sizeof(std::uint64_t)];
    std::uint32_t delivered, delivered_ce;
    std::uint64_t bytes_sent, bytes_retrans;
    std::uint32_t dsack_dups;
  } newer{};
  tcp_info info{};
  socklen_t size = sizeof info, newer_size = sizeof newer;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &newer, &newer_size);
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, newer.dsack_dups),
          std::chrono::microseconds(info.tcpi_min_rtt == UINT32_MAX ? 0 : info.tcpi_min_rtt),
          std::int64_t(info.tcpi_bytes_acked - info.tcpi_bytes_received)};
}

}  // namespace ferry
