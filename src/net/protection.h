// What guards a connection once its two ends have proved that they belong to the job. The dialler chooses, and both
// sign the choice with their challenges, so nobody between them can change it.
#pragma once

#include <optional>

#include "net/secret.h"
#include "net/socket.h"

namespace ferry {

enum class Protection : std::uint64_t { within_machine, tls, off };

inline Protection protection_for(int dialled, const Secret& secret) {
  if (!secret.encrypts()) return Protection::off;
  return stays_in_machine(dialled) ? Protection::within_machine : Protection::tls;
}

// Two that disagree on FERRY_ENCRYPT are strangers to each other.
inline bool is_agreed(Protection chosen, const Secret& secret) {
  return (chosen != Protection::off) == secret.encrypts();
}

// For Tls. Nothing if the connection is plain. What was `signed_by_both` holds a fresh challenge of each end.
inline std::optional<ConnectionKey> key_for(Protection chosen, Bytes signed_by_both, const Secret& secret) {
  return chosen == Protection::tls ? std::optional(secret.key_of_connection(signed_by_both)) : std::nullopt;
}

}  // namespace ferry
