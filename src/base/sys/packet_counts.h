#pragma once

#include <cstdint>

#include "base/time/clock.h"

namespace ferry {

// Of one connection so far, in one direction. Packets that carry no data do not count.
struct PacketCounts {
  std::uint64_t sent = 0, lost = 0;
  Duration least_round_trip{};     // From kernel to kernel, so without queues or wake-ups. Zero until it is known.
  std::int64_t bytes_outward = 0;  // Those that the other end has acknowledged, less those received from it.
};

}  // namespace ferry
