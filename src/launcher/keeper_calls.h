// A machine that rejoins knows who was chosen to keep the log, but not who is left. Each dead one that it tried would
// cost it seconds, so it calls them all first.
#pragma once

#include <algorithm>
#include <thread>
#include <vector>

#include "base/time/clock.h"
#include "launcher/keeper.h"
#include "net/probe.h"
#include "net/socket.h"

namespace ferry {

// Those that accept within the limit, and at most a moment after the first.
inline std::vector<Keeper> keepers_that_answer(std::vector<Keeper> keepers, const std::vector<Keeper>& spares,
                                               Duration limit) {
  constexpr Duration kMoment = 10ms;
  keepers.insert(keepers.end(), spares.begin(), spares.end());
  std::vector<Probe> calls;
  calls.reserve(keepers.size());
  for (const Keeper& one : keepers) calls.emplace_back(Endpoint{interface_address(one.address), one.port});
  const Instant until = Clock::now() + limit;
  for (bool is_last = false; !is_last; std::this_thread::sleep_for(kMoment))
    is_last = Clock::now() >= until || std::ranges::any_of(calls, &Probe::was_accepted) ||
              std::ranges::none_of(calls, &Probe::is_unanswered);
  std::vector<Keeper> answering;
  for (std::size_t i = 0; i < keepers.size(); ++i)
    if (calls[i].is_held_open()) answering.push_back(keepers[i]);
  return answering;
}

}  // namespace ferry
