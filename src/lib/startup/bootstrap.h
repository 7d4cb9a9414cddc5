// Starting a job's agents from inside the job, when another launcher (or none) started its ranks.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/config/settings.h"
#include "base/job/ids.h"
#include "base/sys/fd.h"
#include "ferry.h"
#include "memory/node/welcome.h"

namespace ferry {

// A rank that has announced itself to its agent, and its welcome once that has come. A rank gets only one.
struct Ticket {
  Rank rank;
  Fd socket;
  std::optional<Welcome> welcome;
  std::vector<Fd> descriptors;  // As Welcome lists them.
};

// The name is abstract, without the leading NUL. Throws std::system_error.
Ticket greet_agent(Rank rank, const std::string& socket_name);

// Collective. This rank's settings. If any rank's are wrong, every rank throws std::invalid_argument with its message.
Settings read_settings_together(const ferry_bootstrap& bootstrap);

inline std::atomic<bool> wants_standby = true;  // See ferry_want_standby.

// Collective. Finds the nodes, and has the first rank of each start an agent. On return, all agents have joined.
// If any rank fails, every rank throws std::runtime_error with that rank's message, or std::bad_alloc.
std::shared_ptr<Ticket> start_agents(const ferry_bootstrap& bootstrap, const Settings& settings);

}  // namespace ferry
