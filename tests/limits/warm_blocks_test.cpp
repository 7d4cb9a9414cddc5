// Large blocks that keep their pages for the next allocation.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "memory/node/node_file.h"
#include "memory/node/surplus.h"

namespace ferry {
namespace {

constexpr std::uint32_t kNodeOf[] = {0};
constexpr std::uint64_t kBytes = 3 * MiB, kLimit = 256 * MiB;

class LargeWarmBlocks : public testing::Test {
 protected:
  LargeWarmBlocks() { memory.header().spare.set(kLimit); }

  Place allocate(std::uint64_t bytes) {
    Room none;
    return heap.allocate(bytes, none);
  }
  Place fill_and_release(bool is_backed = true) {
    const Place place = allocate(kBytes);
    std::memset(memory.at(place), 7, kBytes);
    heap.release(place, kBytes, is_backed);
    return place;
  }
  std::uint64_t taken() {
    while (heap.sweep()) continue;
    struct stat about {};
    fstat(file.fd(), &about);
    return about.st_blocks * 512;
  }
  bool is_kept() { return taken() >= at_first + kBytes; }

  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{MiB}, .memory = Size{kLimit}}};
  const NodeMemory& memory = file.memory();
  Heap& heap = file.heap();
  const std::uint64_t at_first = taken(), allowance = memory.header().allowance.get();
};

TEST_F(LargeWarmBlocks, ComeBackZeroedWithTheirPages) {
  const Place place = fill_and_release();
  EXPECT_TRUE(is_kept());
  ASSERT_EQ(allocate(kBytes), place);
  EXPECT_EQ(std::count(memory.at(place), memory.at(place) + kBytes, std::byte{}), kBytes);
}

TEST_F(LargeWarmBlocks, TakeNoRoomFromAnAllocation) {
  fill_and_release();
  EXPECT_NE(allocate(allowance), Place{});
  EXPECT_FALSE(is_kept());
}

TEST_F(LargeWarmBlocks, GoBackWhenTheyAreOldOrRecalled) {
  fill_and_release();
  const Instant old = heap.cool(Instant{});
  EXPECT_TRUE(is_kept());
  EXPECT_EQ(old, Instant{} + WarmBlocks::kLifeOfLarge);
  EXPECT_EQ(heap.cool(old), kNever);
  EXPECT_FALSE(is_kept());
  fill_and_release();
  recall_surplus(memory);
  EXPECT_FALSE(is_kept());
}

TEST_F(LargeWarmBlocks, AreNotKeptIfSparseOrWhileRoomIsShort) {
  fill_and_release(false);
  EXPECT_FALSE(is_kept());
  memory.header().spare.set(8 * kBytes);
  fill_and_release();
  EXPECT_FALSE(is_kept());
  memory.header().spare.set(kLimit);
  memory.header().repair_lacks_room = true;
  fill_and_release();
  EXPECT_FALSE(is_kept());
}

}  // namespace
}  // namespace ferry
