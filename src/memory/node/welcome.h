// What is said on a rank's socket. It also tells each side when the other has gone.
#pragma once

#include <compare>

#include "base/job/connection_key.h"
#include "base/job/ids.h"

namespace ferry {

// Changes whenever shared memory or the wire format does.
inline constexpr std::uint64_t kProtocolVersion = 0x6665727279'002b;

struct Greeting {
  std::uint64_t version = kProtocolVersion;
  std::uint64_t rank;
};

// Sent once the rank is in the job, with the node's memory file, the conductor's doorbell and each lane's.
// A rank that is refused has its socket closed instead. One that waits until the job is over gets all zeros.
struct Welcome {
  std::uint64_t memory_bytes;
  std::uint64_t local_rank;
};

// From a rank: it wants a connection of its own to this lane, for its gets.
struct DialRequest {
  NodeId node;
  std::uint32_t lane;
  auto operator<=>(const DialRequest&) const = default;
};

// From the agent, with the connection unless it could not be made.
struct DialAnswer {
  DialRequest request;
  std::uint32_t is_encrypted;
  ConnectionKey key;
};

}  // namespace ferry
