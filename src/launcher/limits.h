#pragma once

#include "launcher/launcher.h"

namespace ferry {

// Raises our soft limits, which the job inherits. Throws std::runtime_error, saying what is needed and how to get it,
// if this machine cannot hold its part of the job.
void secure_limits(const Plan& plan);

}  // namespace ferry
