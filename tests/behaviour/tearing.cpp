// A long transfer is cut into pieces, each of which has its own moment. No cut may fall inside an aligned element.
#include <algorithm>
#include <atomic>
#include <cstring>
#include <thread>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

constexpr size_t kPiece = 256 * KiB, kPieceOfAFill = 4 * MiB;

// One thread flips the bytes between all zeros and all ones, while another reads the 16 at `element`. Each of the two
// is given the range that it works on.
class Tearing : public InJob {
 protected:
  void expect_whole(auto write, ferry_address from, size_t bytes, size_t element) {
    std::atomic<int> writes = 0;
    const std::jthread writer([&](std::stop_token stop) {
      while (!stop.stop_requested()) {
        EXPECT_OK(write(writes % 2 == 0 ? -1 : 0));
        ++writes;
      }
    });
    int torn = 0;
    for (int gets = 0; gets < 100 || writes < 100; ++gets) {
      const Bytes found = get(from, bytes);
      const auto first = found.begin() + (element - from.offset);
      torn += std::count(first, first + 16, *first) != 16;
    }
    EXPECT_EQ(torn, 0) << "from offset " << from.offset;
  }

  ferry_address at(size_t offset) const { return {segment, me, offset}; }
  const ferry_segment segment = allocate(kPieceOfAFill + kPiece, {.unmirrored = true});
};

TEST_F(Tearing, ALongGetReadsAnElementAtOneMoment) {
  const auto write = [&](int64_t value) { return ferry_fill(at(kPiece), 16, FERRY_INT64, &value, nullptr); };
  for (const size_t start : {1, 4, 8}) expect_whole(write, at(start), kPiece + KiB, kPiece);
}

TEST_F(Tearing, ALongPutWritesAnElementAtOneMoment) {
  const std::vector<char> values[] = {std::vector<char>(2 * kPiece, 0), std::vector<char>(2 * kPiece, -1)};
  for (const size_t start : {1, 4, 8}) {
    const auto write = [&](int value) { return ferry_put(at(start), values[-value].data(), 2 * kPiece, nullptr); };
    expect_whole(write, at(kPiece), 16, kPiece);
  }
}

TEST_F(Tearing, ALongFillWritesAnElementAtOneMoment) {
  const auto write = [&](int32_t value) {
    return ferry_fill(at(4), kPieceOfAFill + KiB, FERRY_INT32, &value, nullptr);
  };
  expect_whole(write, at(kPieceOfAFill), 16, kPieceOfAFill);
}

// Stores through a pointer take no lock, so the copy itself must keep the words whole.
TEST_F(Tearing, AGetFromAnOddOffsetReadsWordsThatAreBeingStoredWhole) {
  constexpr size_t kWords = 256;
  void* pointer;
  ASSERT_OK(ferry_pointer(at(0), &pointer));
  const std::jthread writer([words = static_cast<int64_t*>(pointer)](std::stop_token stop) {
    for (int64_t value = 0; !stop.stop_requested(); value = ~value)
      for (size_t i = 0; i < kWords; ++i) std::atomic_ref(words[i]).store(value, std::memory_order_relaxed);
  });
  EXPECT_OK(ferry_barrier());
  for (const auto& [owner, gets] : {std::pair{me, 30'000}, {(me + 1) % ranks, 300}, {(me + ranks / 2) % ranks, 300}}) {
    int torn = 0;
    for (int i = 0; i < gets; ++i) {
      const size_t start = i % 2 == 0 ? 1 : 4;
      const Bytes found = get({segment, owner, start}, 8 * kWords - start);
      for (size_t at = 8 - start; at < found.size(); at += 8) torn += found[at] != found[at + 7];
    }
    EXPECT_EQ(torn, 0) << "in the memory of rank " << owner;
  }
  EXPECT_OK(ferry_barrier());
}

TEST_F(Tearing, AFillKeepsItsPatternAcrossACut) {
  const double value[2] = {1.0 / 3, -1.0 / 7};
  EXPECT_OK(ferry_fill(at(5), kPieceOfAFill + KiB, FERRY_COMPLEX_DOUBLE, value, nullptr));
  const Bytes found = get(at(5), kPieceOfAFill + KiB);
  for (size_t at = 0; at < found.size(); at += sizeof value) ASSERT_EQ(std::memcmp(&found[at], value, sizeof value), 0);
}

}  // namespace
}  // namespace ferry::test
