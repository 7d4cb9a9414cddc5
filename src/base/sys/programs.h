// Other programs: finding them, and what a running one has cost.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace ferry {

bool is_program(const std::string& path);
// Searches PATH as a shell would. Empty if there is no such program.
std::string find_program(const std::string& name);

std::uint64_t cpu_ns_of(pid_t pid);  // User and kernel time; 0 if the process has gone.

}  // namespace ferry
