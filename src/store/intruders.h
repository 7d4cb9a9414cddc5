// Batches that a restored folder has taken in the place of those that it had lost.
#pragma once

#include <span>
#include <vector>

#include "store/log_files.h"

namespace ferry {

// Those that are no part of this history, and do not continue it. The last comes first.
std::vector<LogBatch> find_intruders(const LogFiles& files, std::span<const Event> history);

}  // namespace ferry
