// What ferry asks of the kernel's memory management.
#pragma once

#include "base/data/bytes.h"
#include "memory/pages/address_range.h"

namespace ferry {

// Backs a mapped range of the node's file with memory now, so that touching it later cannot fail. Its contents stay.
[[nodiscard]] bool reserve_pages(std::byte* start, std::size_t bytes);
// The same. `are_huge` says whether it has whole huge pages, and the kernel has made each of them one.
[[nodiscard]] bool reserve_pages(std::byte* start, std::size_t bytes, bool& are_huge);
// The same with a thread for each kReserveShare, so that more takes no longer. If none can be had, the caller does it.
inline constexpr std::size_t kReserveShare = 4 * MiB;
[[nodiscard]] bool reserve_pages_in_parallel(std::byte* start, std::size_t bytes);
// Gives the memory back. The range reads as zeros afterwards.
void discard_pages(std::byte* start, std::size_t bytes);

// What this process could still take without waking the OOM killer, as the machine and its control group count.
// After the first call it takes no heap and no lock, so a signal handler may ask.
// `owed` counts as free.
std::uint64_t spare_memory(std::uint64_t owed = 0);
inline bool can_spare(std::size_t bytes) { return bytes <= kHugePageBytes || bytes <= spare_memory(); }
std::uint64_t installed_memory();
// What spare_memory leaves free, of the smallest of those limits.
std::uint64_t slack_of_memory();

// Adds to this process's oom_score_adj, as far as that goes, and returns what it has added. 1000 counts as much as all
// the memory that there is. A process that must never be killed stays so, and no other becomes so.
int add_to_oom_score(int points);
// For an agent or its launcher, whose end is the crash of a node. Going below 0 takes CAP_SYS_RESOURCE.
inline int make_last_victim() { return add_to_oom_score(-999); }

}  // namespace ferry
