// What an agent does for its rank before it is configured: it lets the job's secret travel in sealed boxes.
// config.h has the lines.
#pragma once

#include <optional>

#include "agent/config.h"
#include "agent/lifeline.h"

namespace ferry {

// Serves the lifeline until the configuration comes, and gives that with its secret open. Gives nothing if the job
// was called off meanwhile. Throws std::runtime_error.
std::optional<AgentConfig> await_config(Lifeline& lifeline);

}  // namespace ferry
