// The Unix sockets within a node: the one on which ranks reach their agent, and the agent's lifeline.
// All are blocking and close on exec. Every function throws std::system_error.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "base/sys/fd.h"

namespace ferry {

// Where an agent finds them when it starts; agent/config.h says what they carry.
inline constexpr int kLifelineFd = 3, kRankListenerFd = 4;
// All that a rank says in one call to launcher/entry_watch.h.
struct RankCall {
  // The first two come with a pidfd, where there are any. `ends` means that the process finalises, or exits by itself.
  enum class Kind : std::uint32_t { loads, joins, enters, ends } kind{};
  std::uint32_t rank = 0;
};

inline constexpr int kRankBacklog = 4096;  // The kernel lets at most one more call than this wait.

// The name is abstract, and is given without the leading NUL.
Fd listen_for_ranks(const std::string& name);
Fd connect_to_agent(const std::string& name);  // Anybody can take such a name, so this trusts only the same user.
bool is_of_same_user(const Fd& connection);

std::pair<Fd, Fd> make_lifeline();  // Its two ends.

}  // namespace ferry
