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

TEST_F(Tearing, AFillKeepsItsPatternAcrossACut) {
  const double value[2] = {1.0 / 3, -1.0 / 7};
  EXPECT_OK(ferry_fill(at(5), kPieceOfAFill + KiB, FERRY_COMPLEX_DOUBLE, value, nullptr));
  const Bytes found = get(at(5), kPieceOfAFill + KiB);
  for (size_t at = 0; at < found.size(); at += sizeof value) ASSERT_EQ(std::memcmp(&found[at], value, sizeof value), 0);
}

}  // namespace
}  // namespace ferry::test
