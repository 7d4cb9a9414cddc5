// The only exchange on a rank's socket. After it, the socket just tells each side when the other has gone.
#pragma once

#include "base/ids.h"

namespace ferry {

// Changes whenever shared memory or the wire format does.
inline constexpr std::uint64_t kProtocolVersion = 0x6665727279'0001;

struct Greeting {
  std::uint64_t version = kProtocolVersion;
  std::uint64_t rank;
};

// Sent once the job has started, with the node's memory file, the conductor's doorbell and each lane's.
// A rank that is refused has its socket closed instead.
struct Welcome {
  std::uint64_t memory_bytes;
  std::uint64_t seat;
};

}  // namespace ferry
