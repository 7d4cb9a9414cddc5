// The frame around every collective of the C interface.
//
// A rank whose own arguments are wrong still takes part, so that every rank gets the error and none hangs.
#pragma once

#include "lib/api/client.h"

namespace ferry {

template <class... Arguments>
std::uint64_t signature_of(std::string_view call, Arguments... arguments) {
  std::uint64_t signature = std::hash<std::string_view>{}(call);
  ((signature = scramble(signature + std::uint64_t(arguments))), ...);
  return signature;
}

// Runs body(Rounds&) between the opening fence and the closing verdict. It must not throw after its last round.
template <class Body>
Status collective(Client& client, const Team& team, std::uint64_t signature, Body body) {
  if (const Status status = client.entrance.before_collective(team)) return status;
  Profile::in_collective();
  const AmongRanks among_ranks;
  Rounds rounds(client.attachment, client.rma, client.history, team, signature);
  if (const Status status = rounds.begin()) return status;
  return rounds.conclude(rounds.guard([&] { return body(rounds); }));
}

}  // namespace ferry
