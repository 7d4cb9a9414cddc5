// Starting a job's agents from inside the job, when another launcher (or none) started its ranks.
#pragma once

#include <string>

#include "base/ids.h"
#include "base/settings.h"
#include "ferry.h"

namespace ferry {

// What a rank needs in order to reach its agent.
struct Ticket {
  Rank rank;
  std::string socket_name;  // Abstract, without the leading NUL.
};

// Collective. This rank's settings. If any rank's are wrong, every rank throws std::invalid_argument with its message.
Settings read_settings_together(const ferry_bootstrap& bootstrap);

// Collective. Finds the nodes, and has the first rank of each start an agent. The socket is listening on return.
// If any rank fails, every rank throws std::runtime_error with that rank's message.
Ticket start_agents(const ferry_bootstrap& bootstrap, const Settings& settings);

}  // namespace ferry
