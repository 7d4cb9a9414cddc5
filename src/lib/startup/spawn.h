// Starting ferry-agent from a rank, as agent/config.h asks.
#pragma once

#include <string>

#include "base/config/settings.h"
#include "base/sys/fd.h"

namespace ferry {

// Which processors the agent may use.
enum class Binding {
  kOwn,       // Those of the caller.
  kLauncher,  // Those of the caller's parent too: MPI launchers bind each rank to a core, which is no place for an
              // agent.
};

// Starts an agent whose ranks arrive at `socket_name`, and returns our end of its lifeline. Throws std::runtime_error.
Fd spawn_agent(const Settings& settings, const std::string& socket_name, Binding binding);

}  // namespace ferry
