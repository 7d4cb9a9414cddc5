// Fills, when their target is paused or crashes.
#include <algorithm>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

constexpr size_t kBytes = 22 * MiB;
constexpr uint64_t kValue = 0x0123456789abcdef;

void expect_filled(ferry_address memory) {
  std::vector<uint64_t> words(kBytes / 8);
  EXPECT_OK(patiently([&] { return ferry_get(words.data(), memory, kBytes, nullptr); }));
  EXPECT_EQ(std::ranges::count(words, kValue), std::ssize(words));
}

TEST(Fill, ThatTimesOutIsCompletedByAFlush) {
  Job job{{2, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h"}}};
  const ferry_address memory = {job.allocate(kBytes), 1, 0};
  job.pause_node(1);
  job.on(0, [=] {
    uint64_t value = kValue;
    expect_timeout(FERRY_ERR_TIMEOUT, [&] { return ferry_fill(memory, kBytes, FERRY_INT64, &value, nullptr); });
    value = 0;
  });
  job.resume(1);
  job.on(0, [=] {
    flush(1);
    expect_filled(memory);
  });
}

TEST(Fill, IsOnTheMirrorOnceFlushed) {
  for (const int writer : {0, 1}) {
    Job job{{3, 1}};
    const ferry_address memory = {job.allocate(kBytes), 1, 0};
    job.on(writer, [=] {
      EXPECT_OK(ferry_fill(memory, kBytes, FERRY_INT64, &kValue, nullptr));
      flush(1);
    });
    job.crash_node(1);
    job.on(2, [=] { expect_filled(memory); });
  }
}

}  // namespace
}  // namespace ferry::test
