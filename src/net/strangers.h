#pragma once

#include <sys/resource.h>

#include <algorithm>

namespace ferry {

// How many callers a port may keep that have proved nothing, if it is to take one of so many `shares` of the process's
// descriptors. A member of the job that is pushed out with them dials again.
inline std::size_t most_strangers(std::size_t shares) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<std::size_t>(limit.rlim_cur, 16384) / shares;
}

}  // namespace ferry
