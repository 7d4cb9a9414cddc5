// Unlocking begins with a fence, and so gives the warnings of one.
#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

TEST(Unlock, GoesOnWarningWhileWrittenMemoryHasNoMirror) {
  Job job({2, 1, {"FERRY_LEASE=500ms"}});
  const ferry_address data = {job.allocate(8), 0, 0};
  const ferry_address mutex = {job.allocate(8, {.unmirrored = true}), 0, 0};
  job.on(0, [=] {
    put(data, 1);
    flush(0);
  });
  job.crash_node(1);
  await("a warning", [&] { return job.on(0, [] { return ferry_fence(); }) == FERRY_ERR_UNPROTECTED; });
  job.on(0, [=] {
    EXPECT_OK(ferry_lock(mutex));
    EXPECT_STATUS(ferry_unlock(mutex), FERRY_ERR_UNPROTECTED);
    EXPECT_EQ(get(mutex), 0u);
  });
}

}  // namespace
}  // namespace ferry::test
