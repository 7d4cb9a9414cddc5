#include "memory/pages/process_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/data/bytes.h"

namespace ferry {
namespace {

std::uint64_t soft_limit(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur == RLIM_INFINITY ? kNoLimit : limit.rlim_cur;
}

}  // namespace

std::uint64_t limit_on(Ulimit what) { return soft_limit(what == kAddressSpace ? RLIMIT_AS : RLIMIT_FSIZE); }

std::uint64_t own_share_of(std::uint64_t address_limit) { return 96 * MiB + address_limit / 8; }

std::uint64_t working_memory() {
  const std::uint64_t addresses = soft_limit(RLIMIT_AS);
  return std::min(addresses == kNoLimit ? kNoLimit : own_share_of(addresses), soft_limit(RLIMIT_DATA));
}

std::uint64_t least_working_memory(std::uint32_t local_ranks) { return 12 * MiB + 2 * MiB * local_ranks; }

std::uint64_t address_space_in_use() {
  std::uint64_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  return pages * sysconf(_SC_PAGESIZE);
}

const char* names_of_limits(std::uint32_t set) {
  if (set == kAddressSpace) return "ulimit -v";
  return set == kFileSize ? "ulimit -f" : "ulimit -v and ulimit -f";
}

std::string limits_in_force() {
  std::string text;
  for (const Ulimit what : {kAddressSpace, kFileSize})
    if (const std::uint64_t limit = limit_on(what); limit != kNoLimit)
      text += std::string(text.empty() ? " (" : ", ") + names_of_limits(what) + " is " + std::to_string(limit / MiB) +
              " MiB";
  return text.empty() ? text : text + ")";
}

}  // namespace ferry
