// How two agents prove to each other that they belong to the job, before any message:
//
//   acceptor: a Nonce      dialler: a Hello      acceptor: a Signature of that Hello
//
// Between machines TLS follows, and its first step goes with the Hello. So a stranger costs no work or memory of
// OpenSSL's, and the first message leaves after as many round trips as without it.
#pragma once

#include "base/job/ids.h"
#include "memory/node/welcome.h"
#include "net/protection.h"
#include "net/tls/tls.h"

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
  Protection protection;
  Endpoint only_from;   // If set, the acceptor refuses a connection that comes from elsewhere, as through a proxy.
  Signature signature;  // Of all the above.

  Bytes signed_part() const { return bytes_of(*this).first(offsetof(Hello, signature)); }
  std::optional<ConnectionKey> key(const Secret& secret) const { return key_for(protection, signed_part(), secret); }
};
static_assert(std::has_unique_object_representations_v<Hello>);

// The dialler's side.
class Handshake {
 public:
  using Step = Tls::Step;

  explicit Handshake(const Hello& unsigned_hello) : hello_(unsigned_hello) {}
  Step advance(int socket, const Secret& secret);  // Whenever the socket is readable.
  // Nothing until the Hello has been sent.
  std::optional<ConnectionKey> key(const Secret& secret) const { return hello_.key(secret); }

 private:
  Hello hello_;
  bool challenged_ = false;
  Signature answer_;  // What has come of the acceptor's next step.
  std::size_t received_ = 0;
};

}  // namespace ferry
