#include "memory/pages/process_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "base/data/bytes.h"

namespace ferry {

std::uint64_t limit_on(Ulimit what) {
  rlimit limit{};
  getrlimit(what == kAddressSpace ? RLIMIT_AS : RLIMIT_FSIZE, &limit);
  return limit.rlim_cur == RLIM_INFINITY ? kNoLimit : limit.rlim_cur;
}

std::uint64_t address_space_in_use() {
  std::uint64_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  return pages * sysconf(_SC_PAGESIZE);
}

std::string names_of_limits(std::uint32_t set) {
  if (set == kAddressSpace) return "ulimit -v";
  return set == kFileSize ? "ulimit -f" : "ulimit -v and ulimit -f";
}

std::string limits_in_force() {
  std::string text;
  for (const Ulimit what : {kAddressSpace, kFileSize})
    if (const std::uint64_t limit = limit_on(what); limit != kNoLimit)
      text += (text.empty() ? " (" : ", ") + names_of_limits(what) + " is " + std::to_string(limit / MiB) + " MiB";
  return text.empty() ? text : text + ")";
}

}  // namespace ferry
