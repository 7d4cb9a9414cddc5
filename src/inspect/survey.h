// Finds this user's jobs on this machine, however they were started. Nothing registers anywhere: an agent's memory is
// reached through /proc, and is let go before this returns, so that an observer never keeps a finished job's memory.
#pragma once

#include <sys/types.h>

#include "inspect/snapshot.h"

namespace ferry::inspect {

struct Selection {
  std::string job;     // Empty for any.
  pid_t launcher = 0;  // If set, only the agents that are its children.
};

struct Survey {
  std::vector<Snapshot> jobs;
  std::size_t unreadable = 0;  // Agents of another version of ferry.
};

Survey survey(const Selection& selection);

}  // namespace ferry::inspect
