// A pool on nodes that have room for its counter, but not for partial sums.
#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

TEST(Room, APoolWithTwoOutputsBeginsWithoutPartialSums) {
  Job job({4, 1, {"FERRY_MEMORY=16MiB"}});
  job.on_all([] {
    const ferry_alloc_options exact{.size = sizeof exact, .sums = FERRY_SUMS_EXACT};
    ferry_segment outputs[2], filler{}, next;
    ASSERT_EQ(ferry_alloc(192 * KiB, &exact, &outputs[0]), FERRY_OK);
    ASSERT_EQ(ferry_alloc(4 * KiB, nullptr, &outputs[1]), FERRY_OK);
    while (ferry_alloc(256 * KiB, nullptr, &next) == FERRY_OK) filler = next;
    EXPECT_OK(ferry_free(filler));

    ferry_tasks pool;
    ASSERT_EQ(ferry_tasks_begin(0, outputs, 2, &pool), FERRY_OK) << ferry_last_error();
    EXPECT_OK(ferry_tasks_end(pool));
    double sum;
    EXPECT_OK(ferry_get(&sum, {outputs[0], 0, 0}, sizeof sum, nullptr));
  });
}

}  // namespace
}  // namespace ferry::test
