// What a launcher does for the ranks of a lost node, whose agent can no longer speak for them (lib/tasks/watch.h).
#pragma once

#include <span>
#include <vector>

#include "core/view/event.h"
#include "memory/node/liveness_lock.h"

namespace ferry {

// Tells the ranks that their node is lost, and gives the last words that they owe. A rank that leaves a note later ends
// before its call returns. Gives none if the memory cannot be mapped, which can only fail their pool.
[[nodiscard]] std::vector<Event> take_last_words(const LivenessLock& lock, std::span<const Rank> ranks);

}  // namespace ferry
