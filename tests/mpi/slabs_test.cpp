// Arrays that share slabs behave as if each had memory of its own. On 4 ranks in nodes of 2.
#include <armci.h>
#include <armcix.h>
#include <gtest/gtest.h>
#include <message.h>
#include <sys/resource.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <random>
#include <vector>

namespace {

constexpr int kRanks = 4;
constexpr std::size_t kMiB = 1 << 20;
int me;

class Job : public testing::Environment {
  void SetUp() override {
    ARMCI_Init();
    me = armci_msg_me();
  }
  void TearDown() override { ARMCI_Finalize(); }
};
const auto* job = testing::AddGlobalTestEnvironment(new Job);

struct Array {
  explicit Array(std::size_t bytes) : bytes(bytes) { ARMCI_Malloc(bases, bytes); }
  ~Array() { ARMCI_Free(bases[me]); }
  char* own() const { return static_cast<char*>(bases[me]); }
  bool holds_only(char value) const { return std::size_t(std::count(own(), own() + bytes, value)) == bytes; }

  std::size_t bytes;
  void* bases[kRanks];
};

long minor_faults() {
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_minflt;
}

TEST(Slabs, LiveArraysNeverOverlapAndNewOnesAreZero) {
  std::mt19937 random(1);
  std::optional<Array> live[8];
  for (int round = 0; round < 200; ++round) {
    const int slot = random() % std::size(live), far = (me + 2) % kRanks;
    std::size_t sizes[kRanks];
    const std::size_t most = std::size_t{8} << random() % 19;
    for (std::size_t& size : sizes) size = random() % 5 == 0 ? 0 : random() % most;
    if (live[slot]) {
      EXPECT_TRUE(live[slot]->holds_only(slot + 1));
    }
    const Array& array = live[slot].emplace(sizes[me]);
    EXPECT_TRUE(array.holds_only(0));
    ARMCI_Barrier();
    std::vector<char> values(sizes[far], slot + 1);
    ARMCI_Put(values.data(), array.bases[far], values.size(), far);
    ARMCI_Barrier();
  }
}

// Some arrays have segments of their own, and some parts are empty. An array is made between any two frees.
TEST(Slabs, RanksFreeTheirPartsInDifferentOrders) {
  std::mt19937 common(1), own(me);
  for (int round = 0; round < 10; ++round) {
    std::vector<std::unique_ptr<Array>> arrays, newer;
    for (int i = 0; i < 6; ++i) {
      const std::size_t bytes = i == 0 ? 33 * kMiB : 8 << common() % 14;
      arrays.push_back(std::make_unique<Array>(int(common() % 8) == me ? 0 : bytes));
      std::fill_n(arrays[i]->own(), arrays[i]->bytes, 1);
    }
    std::ranges::shuffle(arrays, own);
    while (!arrays.empty()) {
      EXPECT_TRUE(arrays.back()->holds_only(1));
      arrays.pop_back();
      const Array& array = *newer.emplace_back(std::make_unique<Array>(4096));
      EXPECT_TRUE(array.holds_only(0));
      std::fill_n(array.own(), array.bytes, 2);
    }
    for (const auto& array : newer) EXPECT_TRUE(array->holds_only(2));
  }
}

// A node has room for two of them, so none may stay.
TEST(LittleMemory, ArraysThatAreFreedInDifferentOrdersMakeRoom) {
  for (int round = 0; round < 3; ++round) {
    std::optional<Array> arrays[2];
    for (auto& array : arrays) array.emplace(50 * kMiB);
    arrays[me % 2].reset();
    arrays[1 - me % 2].reset();
  }
}

TEST(Slabs, ArraysOfNewSizesNeedNoNewPages) {
  const auto touch = [](std::size_t bytes) {
    const Array array(bytes);
    std::fill_n(array.own(), bytes, 1);
  };
  touch(2 * kMiB);
  const long before = minor_faults();
  for (int i = 1; i <= 20; ++i) touch(kMiB + i * 8192);
  EXPECT_LT(minor_faults() - before, 256) << "that is one array's worth";
}

// More than ferry has segments. Each rank marks the part of the next member.
void hold_thousands_of_arrays(ARMCI_Group group) {
  std::vector<std::vector<void*>> arrays(5700, std::vector<void*>(group.size));
  const int next = (group.rank + 1) % group.size;
  for (int mark = 0; std::vector<void*> & bases : arrays) {
    ARMCI_Malloc_group(bases.data(), 8 + 8 * group.rank, &group);
    ARMCI_PutValueInt(++mark, bases[next], ARMCI_Absolute_id(&group, next));
  }
  armci_msg_group_barrier(&group);
  for (int mark = 0; const std::vector<void*>& bases : arrays) {
    EXPECT_EQ(*static_cast<int*>(bases[group.rank]), ++mark);
    ARMCI_Free_group(bases[group.rank], &group);
  }
}

TEST(Slabs, AGroupMayHaveThousandsOfArrays) {
  ARMCI_Group world, half;
  ARMCI_Group_get_world(&world);
  ARMCIX_Group_split(&world, me % 2, -me, &half);
  hold_thousands_of_arrays(half);
  ARMCI_Group_free(&half);
}

// The slabs' share of the memory has room for 1,536 of them.
TEST(TinyMemory, TheWorldMayHaveThousandsOfArrays) {
  ARMCI_Group world;
  ARMCI_Group_get_world(&world);
  hold_thousands_of_arrays(world);
}

// A node may hold 256 MiB. The first array leaves an empty slab of 8 MiB on each rank, beside which the second does not
// fit.
TEST(LittleMemory, EmptySlabsGiveWayToALargeArray) {
  { const Array small(4 * kMiB); }
  const Array large(124 * kMiB);
  EXPECT_TRUE(large.holds_only(0));
}

// The rows reach 8 bytes beyond the array, where its slab has memory.
void overrun(int target) {
  const Array array(4096);
  char rows[16];
  int count[] = {8, 2}, dense = 8, wide = 4096;
  ARMCI_GetS(array.bases[target], &wide, rows, &dense, count, 1, target);
}

TEST(Overrun, OnThisNode) { overrun(me ^ 1); }
TEST(Overrun, OnAnotherNode) { overrun(me ^ 2); }

}  // namespace
