// A repair packs segments that have a quantum, and no others.
#include <cmath>
#include <cstring>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

constexpr size_t kBytes = 4 * MiB;

// Whole numbers of 10 bits, and a few values that packing must leave alone.
std::vector<double> values_of(int rank) {
  std::vector<double> values(kBytes / sizeof(double));
  for (size_t i = 0; i < values.size(); ++i) values[i] = (i * 7919 + rank) % 1021;
  size_t at = 0;
  for (const double odd : {-0.0, 0.1, 5e-324, 1e300, double(NAN)}) values[at += 50'001] = odd;
  return values;
}

class PackedRepair : public testing::Test {
 protected:
  void fill(ferry_sums sums, double quantum = 1) {
    segment = job.allocate(kBytes, {.sums = sums, .quantum = quantum});
    job.on_all([segment = segment] {
      EXPECT_OK(ferry_put({segment, ferry_rank(), 0}, values_of(ferry_rank()).data(), kBytes, nullptr));
      EXPECT_OK(patiently(ferry_barrier));
    });
  }

  // Returns the bytes that the others send until every shard has a mirror again. Earlier nodes have crashed before.
  uint64_t crash(int node) {
    const auto sent = [&] {
      uint64_t sum = 0;
      for (int rank = node + 1; rank < job.ranks(); ++rank) sum += job.counter(rank, &ferry_counters::bytes_sent);
      return sum;
    };
    const uint64_t before = sent();
    job.crash_node(node);
    job.expect_failures_reported();
    job.await_mirrors();
    return sent() - before;
  }

  void expect_every_bit() {
    job.on(3, [segment = segment] {
      std::vector<double> seen(kBytes / sizeof(double));
      for (int rank = 0; rank < ferry_size(); ++rank) {
        EXPECT_OK(patiently([&] { return ferry_get(seen.data(), {segment, rank, 0}, kBytes, nullptr); }));
        EXPECT_EQ(std::memcmp(seen.data(), values_of(rank).data(), kBytes), 0) << "rank " << rank;
      }
    });
  }

  Job job{{4, 1}};
  ferry_segment segment{};
};

// A crash takes away two to four copies. After the third, the last node serves two copies that repairs have made.
TEST_F(PackedRepair, KeepsEveryBitOfExactSums) {
  fill(FERRY_SUMS_EXACT);
  EXPECT_LT(crash(0), kBytes);
  EXPECT_LT(crash(1), kBytes);
  job.crash_node(2);
  expect_every_bit();
}

TEST_F(PackedRepair, KeepsEveryBitOfSealedValuesWithAPrecision) {
  fill(FERRY_SUMS_SERIAL);
  job.on_all([segment = segment] { EXPECT_OK(ferry_seal(segment)); });
  EXPECT_LT(crash(0), kBytes);
  expect_every_bit();
  EXPECT_LT(crash(1), kBytes);
  job.crash_node(2);
  expect_every_bit();
}

TEST_F(PackedRepair, IsForNoOtherSegment) {
  fill(FERRY_SUMS_SERIAL, 0);
  EXPECT_GE(crash(0), 2 * kBytes);
  expect_every_bit();
}

}  // namespace
}  // namespace ferry::test
