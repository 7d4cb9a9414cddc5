// How two agents prove to each other that they belong to the job, before any message:
//
//   acceptor: a Nonce      dialler: a Hello      acceptor: a Signature of that Hello
#pragma once

#include "base/job/ids.h"
#include "memory/node/welcome.h"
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
  std::uint64_t dial;             // Counts the dialler's connections, so that an old one never replaces a newer.
  std::uint64_t rank_connection;  // 0, or 1 + the rank that the dialler will hand the connection to.
  Nonce challenge;                // The acceptor's.
  Nonce counter_challenge;
  Signature signature;  // Of all the above.

  Bytes signed_part() const { return bytes_of(*this).first(offsetof(Hello, signature)); }
};
static_assert(std::has_unique_object_representations_v<Hello>);

// The dialler's side.
class Handshake {
 public:
  enum class Step { waiting, done, failed };

  explicit Handshake(const Hello& unsigned_hello) : hello_(unsigned_hello) {}
  Step advance(int socket, const Secret& secret);  // Whenever the socket is readable.

 private:
  Hello hello_;
  bool challenged_ = false;
  Signature answer_;  // What has come of the acceptor's next step.
  std::size_t received_ = 0;
};

}  // namespace ferry
