#include "memory/pages/pages.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <string_view>
#include <utility>
#include <vector>

#include "base/debug/check.h"
#include "base/sys/fd.h"
#include "base/sys/newer_linux.h"
#include "memory/pages/address_range.h"
#include "memory/pages/control_groups.h"

namespace ferry {
namespace {

std::uint64_t slack_of(std::uint64_t total) { return total / 32 + 64 * MiB; }

// The kernel drops cached files on demand, so they count as free. In version 1 only the totals include a group's
// children, as its use does.
template <class Visit>
void for_each_limited_group(Visit visit) {
  static const ControlGroups groups("memory");
  groups.for_each([&](const ControlGroup& group) {
    const bool unified = group.is_unified;
    const std::uint64_t limit = group.most_memory();
    if (limit > installed_memory()) return;
    const std::uint64_t used = group.number(unified ? "memory.current" : "memory.usage_in_bytes", 0);
    const std::uint64_t room = limit +
                               group.number("memory.stat", 0, unified ? "inactive_file " : "total_inactive_file ") +
                               group.number("memory.stat", 0, unified ? "active_file " : "total_active_file ");
    visit(room - std::min(room, used), limit);
  });
}

// It allocates nothing, since malloc may need a mapping too.
void unlock_mappings_around(const std::byte* start, std::size_t bytes) {
  const auto first = reinterpret_cast<std::uintptr_t>(start);
  const Fd maps(open("/proc/self/maps", O_RDONLY | O_CLOEXEC));
  if (!maps) return void(munlockall());
  char text[4096], line[40];  // Of each line, only the addresses.
  std::size_t length = 0;
  for (ssize_t count; (count = read(maps.get(), text, sizeof text)) > 0;)
    for (const char letter : std::string_view(text, count)) {
      if (length < sizeof line - 1) line[length++] = letter;
      if (letter != '\n') continue;
      line[std::exchange(length, 0)] = '\0';
      char* dash;
      const std::uintptr_t begin = std::strtoull(line, &dash, 16), end = std::strtoull(dash + 1, nullptr, 16);
      if (begin < first + bytes && first < end) munlock(reinterpret_cast<void*>(begin), end - begin);
    }
}

// Asking about pages costs far less than populating them again.
bool is_backed(std::byte* start, std::size_t bytes) {
  unsigned char pages[kHugePageBytes / kPageBytes]{};
  for (std::size_t at = 0; at < bytes; at += kHugePageBytes) {
    const std::size_t part = std::min<std::size_t>(bytes - at, kHugePageBytes);
    if (mincore(start + at, part, pages) != 0 ||
        !std::all_of(pages, pages + round_up(part, kPageBytes) / kPageBytes, [](int page) { return page & 1; }))
      return false;
  }
  return true;
}

// One thread's share of a reservation. A std::thread would come with megabytes of stack, and with an arena of malloc's,
// for which ulimit -v may leave no room.
struct Share {
  MutableBytes pages;
  bool is_reserved = false, has_thread = false;
  pthread_t thread{};

  void reserve() { is_reserved = reserve_pages(pages.data(), pages.size()); }
  void start_thread() {
    const auto run = [](void* share) -> void* { return static_cast<Share*>(share)->reserve(), nullptr; };
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, 256 * KiB);
    has_thread = pthread_create(&thread, &attributes, run, this) == 0;
    pthread_attr_destroy(&attributes);
  }
};

}  // namespace

bool reserve_pages(std::byte* start, std::size_t bytes) {
  bool are_huge;
  return reserve_pages(start, bytes, are_huge);
}

bool reserve_pages(std::byte* start, std::size_t bytes, bool& are_huge) {
  are_huge = false;
  if (bytes < kHugePageBytes && is_backed(start, bytes)) return true;
  // Every process that touches a page pays a fault for it, so 512 times fewer pages matter. Collapsing needs Linux 6.1
  // and one page to start from; where it is refused, small pages do. Each call of it disturbs every core.
  using newer_linux::kCollapse, newer_linux::kPopulateWrite;
  const std::size_t first = -reinterpret_cast<std::uintptr_t>(start) % kHugePageBytes;
  std::size_t end = first;
  while (end + kHugePageBytes <= bytes && madvise(start + end, kPageBytes, kPopulateWrite) == 0) end += kHugePageBytes;
  are_huge = end > first && madvise(start + first, end - first, kCollapse) == 0;
  if (madvise(start, round_up(bytes, kPageBytes), kPopulateWrite) == 0) return true;
  if (errno != EINVAL) return false;
  for (std::size_t at = 0; at < bytes; at += kPageBytes)  // Before Linux 5.14.
    (void)*static_cast<volatile const std::byte*>(start + at);
  return true;
}

bool reserve_pages_in_parallel(std::byte* start, std::size_t bytes) {
  if (bytes >= kHugePageBytes && is_backed(start, bytes)) return true;  // A warm block has had its huge pages made.
  std::vector<Share> shares;
  for (std::size_t at = 0; at < bytes; at += kReserveShare)
    shares.push_back({{start + at, std::min(bytes - at, kReserveShare)}});
  for (std::size_t i = 1; i < shares.size(); ++i) shares[i].start_thread();
  for (Share& share : shares) {
    if (share.has_thread)
      pthread_join(share.thread, nullptr);
    else
      share.reserve();
  }
  return std::ranges::all_of(shares, &Share::is_reserved);
}

void discard_pages(std::byte* start, std::size_t bytes) {
  // The program may have locked all its memory. Unlocking a part splits a mapping, which vm.max_map_count may forbid.
  if (munlock(start, bytes) != 0) unlock_mappings_around(start, bytes);
  FERRY_CHECK(madvise(start, bytes, MADV_REMOVE) == 0);
}

std::uint64_t installed_memory() { return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE); }

std::uint64_t spare_memory(std::uint64_t owed) {
  std::uint64_t least = UINT64_MAX;
  const auto count = [&](std::uint64_t free, std::uint64_t total) {
    least = std::min(least, free + owed - std::min(free + owed, slack_of(total)));
  };
  count(number_in({"/proc/meminfo"}, "MemAvailable:", installed_memory() / KiB) * KiB, installed_memory());
  for_each_limited_group(count);
  return least;
}

std::uint64_t slack_of_memory() {
  std::uint64_t least = installed_memory();
  for_each_limited_group([&](std::uint64_t, std::uint64_t limit) { least = std::min(least, limit); });
  return slack_of(least);
}

int add_to_oom_score(int points) {
  constexpr int kMost = 1000;
  const Fd file(open("/proc/self/oom_score_adj", O_RDWR | O_CLOEXEC));
  char text[16]{};
  if (!file || read(file.get(), text, sizeof text - 1) <= 0) return 0;
  const int before = std::atoi(text), after = std::clamp(before + points, 1 - kMost, kMost);
  const int length = std::snprintf(text, sizeof text, "%d", after);
  return before != -kMost && write(file.get(), text, length) == length ? after - before : 0;
}

}  // namespace ferry
