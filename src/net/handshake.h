// How two agents prove to each other that they belong to the job, before any message:
//
//   acceptor: a Nonce      dialler: a Hello      acceptor: a Signature of that Hello
#pragma once

#include "base/ids.h"
#include "memory/welcome.h"
#include "net/secret.h"

namespace ferry {

struct AgentName {
  NodeId node;
  std::uint32_t channel;  // A lane, or NodeHeader::kConductor.
  Incarnation incarnation;
  bool operator==(const AgentName&) const = default;
};

struct Hello {
  std::uint64_t version = kProtocolVersion;
  AgentName from, to;
  std::uint64_t dial;  // Counts the dialler's connections, so that an old one never replaces a newer.
  Nonce challenge;     // The acceptor's.
  Nonce counter_challenge;
  Signature signature;  // Of all the above.

  Bytes signed_part() const { return bytes_of(*this).first(offsetof(Hello, signature)); }
};
static_assert(std::has_unique_object_representations_v<Hello>);

}  // namespace ferry
