// Pools on nodes that are nearly full.
#include <gmock/gmock.h>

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

TEST(Room, ReceiptsAreCountedAndAPoolIsRefusedIfTheyWouldNotFit) {
  Job job({2, 1, {"FERRY_MEMORY=4MiB"}});
  job.on_all([] {
    ferry_segment output, next;
    std::vector<ferry_segment> fillers;
    ASSERT_EQ(ferry_alloc(4 * KiB, nullptr, &output), FERRY_OK);
    for (const size_t bytes : {256 * KiB, 4 * KiB})
      while (ferry_alloc(bytes, nullptr, &next) == FERRY_OK) fillers.push_back(next);
    ferry_tasks pool;
    EXPECT_STATUS(ferry_tasks_begin(2, &output, 1, &pool), FERRY_ERR_NO_MEMORY);
    EXPECT_THAT(ferry_last_error(), testing::HasSubstr("receipts"));

    EXPECT_OK(ferry_free(fillers.front()));
    EXPECT_OK(ferry_barrier());
    for (int round = 0; round < 100; ++round) {  // Each must give back what its receipts took.
      ASSERT_EQ(ferry_tasks_begin(2, &output, 1, &pool), FERRY_OK) << ferry_last_error();
      for (int64_t task; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;)
        add_pattern({output, int(task), 0}, 8, 1);
      EXPECT_OK(ferry_tasks_end(pool));
    }
    EXPECT_OK(ferry_alloc(256 * KiB, nullptr, &next));
  });
}

}  // namespace
}  // namespace ferry::test
