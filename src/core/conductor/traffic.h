// The bytes that a node had sent and received by some time. They count as sent once they are queued.
#pragma once

#include <algorithm>

#include "memory/node/node_memory.h"

namespace ferry {

struct Traffic {
  Instant at;
  std::uint64_t sent = 0, received = 0;

  static Traffic of(const NodeHeader& header, Instant now) {
    Traffic traffic{.at = now, .received = header.ranks_received.load(std::memory_order_relaxed)};
    for (std::uint32_t lane = 0; lane < header.lanes; ++lane) {
      traffic.sent += header.inboxes[lane].bytes_sent.get();
      traffic.received += header.inboxes[lane].bytes_received.get();
    }
    return traffic;
  }
  // In bytes a second: inward, outward, and the busier way.
  std::uint64_t inward_rate_since(const Traffic& earlier) const { return rate(received - earlier.received, earlier); }
  std::uint64_t outward_rate_since(const Traffic& earlier) const { return rate(sent - earlier.sent, earlier); }
  std::uint64_t rate_since(const Traffic& earlier) const {
    return std::max(inward_rate_since(earlier), outward_rate_since(earlier));
  }

 private:
  std::uint64_t rate(std::uint64_t bytes, const Traffic& earlier) const {
    return std::uint64_t(double(bytes) / (std::max<Duration>(at - earlier.at, 1us) / 1.0s));
  }
};

}  // namespace ferry
