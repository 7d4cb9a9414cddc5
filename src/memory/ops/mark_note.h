// What a rank wants the event log to keep of its mark (lib/tasks/watch.h), in case it dies. Each note of a process is a
// larger word than the last, and replaces it. The one that it has when it ends is its last word.
#pragma once

#include <bit>
#include <cstdint>

namespace ferry {

struct MarkNote {
  std::uint64_t failure : 8;  // A ferry_status. FERRY_OK takes the mark back.
  std::uint64_t pool : 32;    // A hash of its id.
  std::uint64_t serial : 24;

  static MarkNote in(std::uint64_t word) { return std::bit_cast<MarkNote>(word); }
  std::uint64_t word() const { return std::bit_cast<std::uint64_t>(*this); }
};

// For the processes of one rank whose last words are known.
constexpr std::uint32_t life_bit(std::uint32_t incarnation) { return 1U << incarnation % 32; }

}  // namespace ferry
