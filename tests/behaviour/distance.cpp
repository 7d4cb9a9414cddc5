// Which gets are worth starting early.
#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

using WithOneCore = InJob;   // Three nodes of two ranks, or more.
using WithOwnCores = InJob;  // Nodes of one rank.

TEST_F(InJob, NothingIsFarThatCannotBeGot) {
  const ferry_segment segment = allocate(KiB);
  EXPECT_EQ(ferry_is_far({segment, ranks, 0}), 0);
  EXPECT_EQ(ferry_is_far({segment, -1, 0}), 0);
  EXPECT_EQ(ferry_is_far({ferry_segment{}, 0, 0}), 0);
}

TEST_F(WithOwnCores, NothingOnTheMachineIsFar) {
  const ferry_segment segment = allocate(KiB);
  for (int rank = 0; rank < ranks; ++rank) EXPECT_EQ(ferry_is_far({segment, rank, 0}), 0);
}

TEST_F(WithOneCore, OtherNodesAreFarUnlessSealedBytesAreMirroredOrCachedHere) {
  const ferry_segment segment = allocate(8 * MiB);
  const auto count_far = [&](size_t offset) {
    int count = 0;
    for (int rank = 0; rank < ranks; ++rank) count += ferry_is_far({segment, rank, offset});
    return count;
  };
  EXPECT_EQ(ferry_is_far({segment, me, 0}), 0);
  EXPECT_EQ(count_far(0), ranks - ranks_per_node());

  EXPECT_OK(ferry_seal(segment));
  if (me % ranks_per_node() == 0)
    for (int rank = 0; rank < ranks; ++rank) get({segment, rank, 0}, 64 * KiB);
  EXPECT_OK(ferry_barrier());
  EXPECT_EQ(count_far(64 * KiB - 1), 0);
  EXPECT_EQ(count_far(64 * KiB), ranks - 2 * ranks_per_node());

  EXPECT_OK(ferry_unseal(segment));
  EXPECT_EQ(count_far(0), ranks - ranks_per_node());
}

}  // namespace
}  // namespace ferry::test
