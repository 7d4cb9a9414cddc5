// Counts the work of the code under test, without its help, and alike in every run of one build.
//
// The simulator's own copy of the lanes' code is compiled to call in here from each basic block, which is one unit. So
// are 16 bytes that it copies, sets, compares or sends, or for which it takes or returns memory.
#pragma once

#include <cstdint>

namespace ferry::sim {

inline constexpr std::uint64_t kBytesPerUnit = 16;
inline std::uint64_t work_done = 0;
inline bool counts_blocks = false;  // Only where work_meter.cpp is linked.

inline void count_bytes(std::uint64_t bytes) { work_done += bytes / kBytesPerUnit; }

// What the simulator does while one of these lives is not counted.
class Unmetered {
 public:
  ~Unmetered() { work_done = before_; }

 private:
  const std::uint64_t before_ = work_done;
};

}  // namespace ferry::sim
