// The limits that a shell or a batch system has put on this process's memory.
#pragma once

#include <cstdint>
#include <string>

namespace ferry {

inline constexpr std::uint64_t kNoLimit = UINT64_MAX;

// A set of these fits into an integer.
enum Ulimit : std::uint32_t { kAddressSpace = 1, kFileSize = 2 };

std::uint64_t limit_on(Ulimit what);  // In bytes, or kNoLimit.
std::uint64_t address_space_in_use();

// The part of ulimit -v that the agent keeps out of the node's file, for its threads, logs and queues.
std::uint64_t own_share_of(std::uint64_t address_limit);
// What the agent can count on from malloc, under ulimit -v and ulimit -d; or kNoLimit.
std::uint64_t working_memory();
// The least of that with which it gets through a pause. It may have to copy 1 MiB of each rank's bounce buffers twice.
std::uint64_t least_working_memory(std::uint32_t local_ranks);

// "ulimit -v", "ulimit -f", or both.
const char* names_of_limits(std::uint32_t set);
// For the end of an error message: " (ulimit -v is 512 MiB)". Empty if neither limit is set.
std::string limits_in_force();

}  // namespace ferry
