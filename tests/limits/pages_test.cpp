// A reservation that several threads share.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>

#include "base/sys/fd.h"
#include "base/sys/newer_linux.h"
#include "memory/pages/pages.h"

namespace ferry {
namespace {

class SharedReservation : public testing::Test {
 protected:
  static constexpr std::size_t kBytes = 3 * kReserveShare + 4096;

  void SetUp() override {
    ASSERT_EQ(ftruncate(file.get(), kBytes), 0);
    start = static_cast<std::byte*>(mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  }
  void TearDown() override { munmap(start, kBytes); }
  bool is_all_resident() const {
    std::vector<unsigned char> pages(kBytes / getpagesize());
    return mincore(start, kBytes, pages.data()) == 0 && std::ranges::count(pages, 0) == 0;
  }

  Fd file{memfd_create("pages", MFD_CLOEXEC)};
  std::byte* start = nullptr;
};

TEST_F(SharedReservation, TakesEveryPageAndKeepsWhatIsThere) {
  start[kReserveShare + 1] = std::byte{7};
  EXPECT_TRUE(reserve_pages_in_parallel(start, kBytes));
  EXPECT_TRUE(is_all_resident());
  EXPECT_EQ(start[kReserveShare + 1], std::byte{7});
}

// A page beyond the file's end is refused like one for which there is no memory.
TEST_F(SharedReservation, FailsIfOneThreadIsRefused) {
  if (madvise(start, 4096, newer_linux::kPopulateWrite) != 0) GTEST_SKIP() << "this needs Linux 5.14";
  ASSERT_EQ(ftruncate(file.get(), 3 * kReserveShare), 0);
  EXPECT_FALSE(reserve_pages_in_parallel(start, kBytes));
}

// The test's process has had no thread yet, so it has no stack to reuse.
TEST_F(SharedReservation, NeedsNoThreads) {
  rlimit before;
  getrlimit(RLIMIT_AS, &before);
  const rlimit none{0, before.rlim_max};
  setrlimit(RLIMIT_AS, &none);
  const bool is_reserved = reserve_pages_in_parallel(start, kBytes);
  setrlimit(RLIMIT_AS, &before);
  EXPECT_TRUE(is_reserved && is_all_resident());
}

// Unlocking the middle of a mapping would make three of it.
TEST_F(SharedReservation, CanBeDiscardedWhileLockedAndOutOfMappings) {
  std::size_t most = 0;
  std::ifstream("/proc/sys/vm/max_map_count") >> most;
  const std::size_t page = getpagesize();
  if (most > 2'000'000 || mlock(start, 3 * page) != 0) GTEST_SKIP() << "the limits do not allow it";
  start[0] = start[page] = std::byte{7};
  const std::size_t filler_bytes = 2 * most * page;
  auto* filler = static_cast<std::byte*>(mmap(nullptr, filler_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  for (std::size_t at = page; at < filler_bytes && mprotect(filler + at, page, PROT_READ) == 0;) at += 2 * page;
  discard_pages(start + page, page);
  munmap(filler, filler_bytes);
  EXPECT_EQ(start[0], std::byte{7});
  EXPECT_EQ(start[page], std::byte{0});
}

}  // namespace
}  // namespace ferry
