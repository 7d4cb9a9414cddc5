// Tests that need a job of their own: see CMakeLists.txt.
#include <sys/mman.h>

#include <utility>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

using WithLittleMemory = InJob;  // FERRY_MEMORY=64MiB, on two nodes of two ranks.
using WithMuchMemory = InJob;    // Two nodes of one rank.

TEST_F(WithLittleMemory, MirrorsCountAndRefusalsReserveNothing) {
  ferry_segment segment;
  for (int round = 0; round < 5; ++round) {
    EXPECT_STATUS(ferry_alloc(20 * MiB, nullptr, &segment), FERRY_ERR_NO_MEMORY);
    EXPECT_STATUS(ferry_alloc(me == 3 ? 65 * MiB : MiB, nullptr, &segment), FERRY_ERR_NO_MEMORY);
    EXPECT_OK(ferry_alloc(15 * MiB, nullptr, &segment));
    EXPECT_OK(ferry_free(segment));
  }
  allocate(30 * MiB, {.unmirrored = true});
}

// Rank 0 puts, adds and gets over 4 GiB in single calls. Its buffer is nearly all untouched pages, and marked where
// an offset or a length that was cut to 32 bits would show.
TEST_F(WithMuchMemory, TransfersAboveFourGibibytes) {
  constexpr size_t kBytes = 4 * GiB + MiB + 8;
  const size_t marks[] = {0, MiB, 2 * GiB - 8, 2 * GiB, 4 * GiB - 8, 4 * GiB, kBytes - 8};
  for (int target : {0, 1}) {
    const ferry_alloc_options options = {.size = sizeof options, .unmirrored = target == 0};
    ferry_segment segment;
    EXPECT_OK(ferry_alloc(me == target ? kBytes : 0, &options, &segment));
    if (me == 0) {
      auto* words = static_cast<uint64_t*>(
          mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
      ASSERT_NE(words, MAP_FAILED);
      madvise(words, kBytes, MADV_HUGEPAGE);
      for (size_t mark : marks) words[mark / 8] = mark + 1;
      EXPECT_OK(ferry_put({segment, target, 0}, words, kBytes, nullptr));
      EXPECT_OK(ferry_accumulate({segment, target, 0}, words, kBytes, FERRY_INT64, nullptr, nullptr));
      EXPECT_EQ(get<uint64_t>({segment, target, 4 * GiB}), 2 * (4 * GiB + 1));
      EXPECT_OK(ferry_get(words, {segment, target, 0}, kBytes, nullptr));
      for (size_t mark : marks) EXPECT_EQ(std::exchange(words[mark / 8], 0), 2 * (mark + 1));
      EXPECT_EQ(std::memcmp(words, words + 1, kBytes - 8), 0) << "all other words are zero";
      munmap(words, kBytes);
    }
    EXPECT_OK(ferry_free(segment));
  }
}

}  // namespace
}  // namespace ferry::test
