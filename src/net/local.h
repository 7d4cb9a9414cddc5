// The Unix sockets within a node: the one on which ranks reach their agent, and the agent's lifeline.
// All are blocking and close on exec. Every function throws std::system_error.
#pragma once

#include <string>
#include <utility>

#include "base/sys/fd.h"

namespace ferry {

// Where an agent finds them when it starts; agent/config.h says what they carry.
inline constexpr int kLifelineFd = 3, kRankListenerFd = 4;
inline constexpr int kRankBacklog = 4096;  // The kernel lets at most one more call than this wait.

// The name is abstract, and is given without the leading NUL.
Fd listen_for_ranks(const std::string& name);
Fd connect_to_agent(const std::string& name);  // Anybody can take such a name, so this trusts only the same user.
bool is_of_same_user(const Fd& connection);

std::pair<Fd, Fd> make_lifeline();  // Its two ends.

}  // namespace ferry
