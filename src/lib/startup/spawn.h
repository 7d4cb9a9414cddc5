// Starting ferry's programs from a rank: ferry-agent, as agent/config.h asks, and `ferry profile`.
#pragma once

#include <string>

#include "base/config/settings.h"
#include "base/sys/fd.h"

namespace ferry {

// Starts an agent whose ranks arrive at `socket_name`, and returns our end of its lifeline. Throws std::runtime_error.
// It may also run `on_parents_cores`, since MPI launchers bind each rank to one core, which is no place for an agent.
Fd spawn_agent(const Settings& settings, const std::string& socket_name, bool on_parents_cores);

// Has the `ferry` that lies beside the agent print a profile's table on standard error. Throws std::runtime_error.
void print_profile(const Settings& settings, const std::string& folder);

}  // namespace ferry
