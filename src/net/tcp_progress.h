#pragma once

#include <cstdint>

#include "base/sys/packet_counts.h"

namespace ferry {

// The bytes that a connection has received, plus those that the other end has acknowledged. 0 if that is not known.
std::uint64_t tcp_bytes_moved(int socket);
// Written to it, and either not yet sent or not yet acknowledged.
std::size_t tcp_unacknowledged(int socket);
// Whether it has bytes to send, and is paced at a crawl, far below what its window would let through.
bool tcp_pace_crawls(int socket);

PacketCounts tcp_packets(int socket);

}  // namespace ferry
