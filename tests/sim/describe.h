// The protocol's things in words, for traces.
#pragma once

#include <string>

#include "core/view/view.h"
#include "wire/message.h"

namespace ferry::sim {

std::string describe(NodeId node);
std::string describe(ShardId shard);
std::string describe(const Placement& placement);
std::string describe(const Message& message);
std::string describe(const Event& event);

}  // namespace ferry::sim
