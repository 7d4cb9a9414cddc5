// Callers that have proved nothing. Each port gives them one of so many shares of the process's descriptors.
#pragma once

#include <sys/resource.h>

#include <algorithm>

namespace ferry {

// An agent has the first port, and without a launcher may have the second. A launcher has the second, and three others.
inline constexpr std::size_t kSharesOfAgentPort = 4, kSharesOfLogPort = 8, kSharesOfOtherPort = 16;
inline constexpr std::size_t kMostDescriptorsShared = 16384;

// How many a port may keep. A member of the job that is pushed out with them dials again.
inline std::size_t most_strangers(std::size_t shares) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<std::size_t>(limit.rlim_cur, kMostDescriptorsShared) / shares;
}

// The limit under which a process has `own` descriptors, however many strangers call. They never have over 3 in 8.
inline std::size_t with_strangers(std::size_t own) {
  return own + std::min(own * 3 / 5, kMostDescriptorsShared * 3 / 8);
}

}  // namespace ferry
