#include "sim/pages.h"

#include <sys/mman.h>

#include "base/debug/check.h"
#include "sim/work_meter.h"

namespace ferry {

Mapping::Mapping(int, std::size_t bytes, std::size_t) : bytes_(bytes) {
  void* mapped = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  FERRY_CHECK(mapped != MAP_FAILED);
  madvise(mapped, bytes, MADV_NOHUGEPAGE);
  base_ = static_cast<std::byte*>(mapped);
}

Mapping::~Mapping() { munmap(base_, bytes_); }

bool reserve_pages(std::byte*, std::size_t bytes) {
  sim::count_bytes(bytes);
  sim::bytes_reserved += bytes;
  return !sim::memory_is_short;
}

bool reserve_pages(std::byte* start, std::size_t bytes, bool& are_huge) {
  are_huge = false;
  return reserve_pages(start, bytes);
}

bool reserve_pages_in_parallel(std::byte* start, std::size_t bytes) { return reserve_pages(start, bytes); }

// Pages that were never written stay untouched, since a fault costs more than the comparison.
void discard_pages(std::byte* start, std::size_t bytes) {
  sim::count_bytes(bytes);
  const sim::Unmetered unmetered;
  if (sim::before_discard) sim::before_discard({start, bytes});
  if (bytes >= MiB) {
    FERRY_CHECK(madvise(start, bytes, MADV_DONTNEED) == 0);
    return;
  }
  static constexpr std::byte kZeros[kPageBytes] = {};
  for (std::byte* page = start; page < start + bytes; page += kPageBytes)
    if (std::memcmp(page, kZeros, kPageBytes) != 0) std::memset(page, 0, kPageBytes);
}

std::uint64_t spare_memory(std::uint64_t owed) { return sim::memory_to_spare + owed; }
std::uint64_t slack_of_memory() { return 0; }
std::uint64_t installed_memory() { return UINT64_MAX; }

}  // namespace ferry
