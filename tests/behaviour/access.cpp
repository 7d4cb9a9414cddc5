// Direct loads and stores.
#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

unsigned char* begin_access(ferry_address at, size_t bytes, ferry_access access) {
  void* pointer = nullptr;
  EXPECT_OK(ferry_access_begin(at, bytes, access, &pointer));
  return static_cast<unsigned char*>(pointer);
}

TEST_P(OnEveryPath, AnAccessIsAGetAndAPut) {
  fill(3 * MiB);
  for (size_t bytes : {1ul, 4096ul, 70'001ul, 2 * MiB + 1}) {
    const size_t offset = below(MiB);
    put(offset, random_bytes(random, bytes));
    unsigned char* data = begin_access(at(offset), bytes, FERRY_WRITE);
    EXPECT_EQ(std::memcmp(data, &model[offset], bytes), 0);
    for (size_t i = 0; i < bytes; i += 3) model[offset + i] = ++data[i];
    EXPECT_OK(ferry_access_end(data));

    data = begin_access(at(offset), bytes, FERRY_READ);
    EXPECT_EQ(std::memcmp(data, &model[offset], bytes), 0);
    EXPECT_OK(ferry_access_end(data));
  }
  expect_model();
}

TEST_P(OnEveryPath, AnAccessLeavesItsNeighboursAlone) {
  fill(4096);
  unsigned char *first = begin_access(at(100), 10, FERRY_WRITE), *second = begin_access(at(120), 10, FERRY_WRITE);
  put(110, random_bytes(random, 10));
  EXPECT_OK(ferry_flush(target));
  model[109] = first[9] = 1;
  model[120] = second[0] = 2;
  EXPECT_OK(ferry_access_end(first));
  EXPECT_OK(ferry_access_end(second));
  EXPECT_STATUS(ferry_access_end(second), FERRY_ERR_ARGUMENT);
  expect_model();
}

TEST_P(OnEveryPath, LastingPointersAreForUnmirroredMemoryOfTheSameNode) {
  fill(8192);
  EXPECT_OK(ferry_barrier());
  void* pointer = nullptr;
  if (!unmirrored() || route() == Route::other_node) {
    EXPECT_STATUS(ferry_pointer(at(0), &pointer), FERRY_ERR_ARGUMENT);
    return;
  }
  EXPECT_OK(ferry_pointer(at(0), &pointer));
  EXPECT_EQ(reinterpret_cast<uintptr_t>(pointer) % 4096, 0u);
  for (int i = 0; i < 20; ++i) allocate(MiB, {.unmirrored = true});
  auto* data = static_cast<unsigned char*>(pointer);
  EXPECT_TRUE(same_bits({data, data + 8192}, model));
  model[5000] = ++data[5000];
  expect_model();
}

// Stores in place reach the mirror only when the access ends, and neither state would let it end.
TEST_P(OnEveryPath, OneRanksOpenWriteAccessRefusesASealAndAPhaseOnEveryRank) {
  fill(64);
  void *written = nullptr, *read = begin_access(at(32), 8, FERRY_READ);
  if (me == ranks - 1) written = begin_access(at(0), 8, FERRY_WRITE);
  if (written) std::memset(written, 7, 8), std::memset(model.data(), 7, 8);
  EXPECT_STATUS(ferry_seal(segment), FERRY_ERR_STATE);
  EXPECT_STATUS(ferry_accumulate_begin(segment), FERRY_ERR_STATE);
  const ferry_segment other = allocate(8);
  EXPECT_OK(ferry_seal(other));
  EXPECT_OK(written ? ferry_access_end(written) : FERRY_OK);
  EXPECT_OK(ferry_seal(segment));
  EXPECT_OK(ferry_access_end(read));
  expect_model();
}

}  // namespace
}  // namespace ferry::test
