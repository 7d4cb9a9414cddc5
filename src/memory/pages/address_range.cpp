#include "memory/pages/address_range.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <limits>
#include <stdexcept>
#include <vector>

#include "memory/pages/process_limits.h"

namespace ferry {
namespace {

// The kernel maps nothing above this unless it is asked to.
constexpr std::uintptr_t kEndOfUsualAddresses = std::uintptr_t{1} << 48;

struct Gap {
  std::uintptr_t start, bytes;
};

std::vector<Gap> gaps_largest_first() {
  std::vector<Gap> gaps;
  std::ifstream maps("/proc/self/maps");
  std::uintptr_t previous_end = 0, start, end;
  for (char dash; maps >> std::hex >> start >> dash >> end && start < kEndOfUsualAddresses; previous_end = end) {
    if (start > previous_end) gaps.push_back({previous_end, start - previous_end});
    maps.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  std::ranges::sort(gaps, std::greater(), &Gap::bytes);
  return gaps;
}

// The kernel takes the address as a hint, and follows it if nothing is in the way.
bool map_exactly(std::byte* at, std::size_t bytes, int flags, int fd, off_t offset) {
  void* mapped = mmap(at, bytes, PROT_NONE, flags | MAP_NORESERVE, fd, offset);
  if (mapped == at) return true;
  if (mapped == MAP_FAILED) return false;
  munmap(mapped, bytes);
  errno = EEXIST;
  return false;
}

// A page at each end of a range shows it in /proc/self/maps, so the next range is put elsewhere.
bool place_marker(std::byte* at) { return map_exactly(at, 1, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

std::byte* find_addresses(std::uint64_t bytes) {
  errno = EEXIST;
  for (const Gap& gap : gaps_largest_first()) {
    if (gap.bytes < bytes + 4 * kHugePageBytes) break;
    auto* base = reinterpret_cast<std::byte*>(round_up(gap.start + (gap.bytes - bytes) / 2, kHugePageBytes));
    if (!place_marker(base - kHugePageBytes)) continue;
    if (place_marker(base + bytes)) return base;
    munmap(base - kHugePageBytes, 1);
  }
  throw std::runtime_error("cannot find addresses for the node's memory: " + why_mapping_failed());
}

}  // namespace

AddressRange::AddressRange(int fd, std::uint64_t file_offset, std::uint64_t bytes, Access access)
    : fd_(fd),
      file_offset_(file_offset),
      bytes_(round_up(bytes, kHugePageBytes)),
      access_(access),
      base_(find_addresses(bytes_)) {}

AddressRange::~AddressRange() {
  munmap(base_ - kHugePageBytes, 1);
  munmap(base_ + bytes_, 1);
}

// After mlockall(MCL_FUTURE) the kernel fills in a new mapping at once, unless it is inaccessible. One that is opened
// afterwards is still locked, page by page as it is used.
bool AddressRange::map(std::uint64_t offset, std::uint64_t bytes) const {
  std::byte* start = base_ + offset;
  if (!map_exactly(start, bytes, MAP_SHARED, fd_, file_offset_ + offset)) return false;
  madvise(start, bytes, MADV_DONTDUMP);  // A core dump would fill in every hole.
  if (mprotect(start, bytes, access_ == Access::write ? PROT_READ | PROT_WRITE : PROT_READ) == 0) return true;
  unmap(offset, bytes);
  return false;
}

void AddressRange::unmap(std::uint64_t offset, std::uint64_t bytes) const { munmap(base_ + offset, bytes); }

std::string why_mapping_failed() {
  if (errno == EAGAIN) return "this process locks all its memory, and has reached ulimit -l";
  if (errno == EEXIST) return "the addresses are taken; lower FERRY_MEMORY";
  if (errno != ENOMEM) return std::strerror(errno);
  const std::uint64_t limit = limit_on(kAddressSpace);
  if (limit == kNoLimit) return "this process has reached sysctl vm.max_map_count";
  return "this process has reached ulimit -v, which is " + std::to_string(limit / MiB) + " MiB";
}

}  // namespace ferry
