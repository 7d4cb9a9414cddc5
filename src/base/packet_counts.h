#pragma once

#include <cstdint>

namespace ferry {

// Of one connection so far, in one direction. Packets that carry no data do not count.
struct PacketCounts {
  std::uint64_t sent = 0, lost = 0;
};

}  // namespace ferry
