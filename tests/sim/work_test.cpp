// What single steps of a lane cost, in the units of work_meter.h.
#include <gtest/gtest.h>

#include "core/replication/partial_copy.h"
#include "sim/work_meter.h"

namespace ferry::sim {
namespace {

// A lane may get whole windows of several repairs in one turn.
TEST(Work, ARepairsChunkIsNotCopiedByteByByte) {
  constexpr std::uint64_t kBytes = 64 * KiB;
  const wire::TableRow table[] = {{SegmentId{1}, kBytes, 0, kBytes}};
  PartialCopy copy(table, kPageBytes);
  const std::vector<std::byte> chunk(kBytes, std::byte{7});
  std::vector<std::byte> memory(kBytes);
  work_done = 0;
  copy.fill({SegmentId{1}, 0, kBytes}, chunk, memory.data());
  EXPECT_GT(work_done, 0u);
  EXPECT_LT(work_done, 2 * kBytes / kBytesPerUnit);
  EXPECT_EQ(memory, chunk);
}

}  // namespace
}  // namespace ferry::sim
