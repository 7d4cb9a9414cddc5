// A large write to a paused node, by a rank that may not take the memory for a copy of it.
#include <sys/resource.h>

#include <fstream>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

constexpr size_t kBytes = 32 * MiB;

// Runs the call with these two limits, where the first counts from the address space that is in use.
void with_limits(rlim_t more_memory, rlim_t file_size, auto call) {
  rlim_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  rlimit memory, files;
  getrlimit(RLIMIT_AS, &memory);
  getrlimit(RLIMIT_FSIZE, &files);
  const rlimit less_memory{pages * getpagesize() + more_memory, memory.rlim_max};
  const rlimit smaller_files{std::min(file_size, files.rlim_cur), files.rlim_max};
  setrlimit(RLIMIT_AS, &less_memory);
  setrlimit(RLIMIT_FSIZE, &smaller_files);
  call();
  setrlimit(RLIMIT_AS, &memory);
  setrlimit(RLIMIT_FSIZE, &files);
}

class AWriteWithoutMemory : public testing::Test {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "the sanitizers cannot run under a limit on address space";
#endif
  }

  Job job{{2, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_STAGING=1MiB"}}};
  const ferry_address memory = {job.allocate(kBytes, {.unmirrored = true}), 1, 0};
};

TEST_F(AWriteWithoutMemory, TimesOutWithItsBufferFreeAndAppliesOnce) {
  job.pause_node(1);
  job.on(0, [memory = memory] {
    std::vector<uint64_t> words = pattern(kBytes, 1);
    const ferry_shape rows = {3, {24, 1024, kBytes / 32768}, {0, 32, 32768}, {0, 32, 32768}};
    with_limits(8 * MiB, RLIM_INFINITY, [&] {
      expect_timeout(FERRY_ERR_TIMEOUT, [&] {
        return ferry_accumulate_strided(memory, words.data(), &rows, FERRY_INT64, nullptr, nullptr);
      });
    });
    std::ranges::fill(words, 0);
  });
  job.resume(1);
  job.on(0, [memory = memory] {
    flush(1);
    std::vector<uint64_t> expected = pattern(kBytes, 1), words(expected.size());
    for (size_t i = 3; i < expected.size(); i += 4) expected[i] = 0;
    EXPECT_OK(patiently([&] { return ferry_get(words.data(), memory, kBytes, nullptr); }));
    EXPECT_TRUE(words == expected);
  });
}

TEST_F(AWriteWithoutMemory, IsRefusedWholeIfItMayHaveNoFileEither) {
  job.pause_node(1);
  job.on(0, [memory = memory] {
    const std::vector<uint64_t> words = pattern(kBytes, 1);
    with_limits(8 * MiB, 8 * MiB,
                [&] { EXPECT_STATUS(ferry_put(memory, words.data(), kBytes, nullptr), FERRY_ERR_NO_MEMORY); });
  });
  job.resume(1);
  job.on(0, [memory = memory] {
    flush(1);
    EXPECT_TRUE(holds_pattern(memory, kBytes, 0));
  });
}

ferry_tasks pool;

// The first accumulate waits with the agent, and there is no room to defer the second. So that is made again.
TEST(ATaskWithoutMemory, LosesNoneOfTwoEqualAccumulates) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers cannot run under a limit on address space";
#endif
  Job job({1, 2, {"FERRY_TIMEOUT=1s"}});
  const ferry_address sum = {job.allocate(MiB), 0, 0};
  static constexpr int64_t kOne = 1, kThousand = 1000;  // Equal calls have the same buffer too.
  const auto add = [=](const int64_t& term) { return ferry_accumulate(sum, &term, 8, FERRY_INT64, nullptr, nullptr); };
  const auto next = [] {
    int64_t task;
    EXPECT_OK(patiently([&] { return ferry_tasks_next(pool, &task); }));
    return task >= 0;
  };
  job.on(1, [=] { stop_at_first_store(sum); });
  job.on_all([=] { ASSERT_OK(patiently([=] { return ferry_tasks_begin(2, &sum.segment, 1, &pool); })); });
  job.on_all([=] { EXPECT_OK(ferry_tasks_unwatch(pool)); });
  job.on_all([=] { EXPECT_TRUE(next()); });
  job.start(1, [=] { EXPECT_OK(add(kThousand)); });
  job.await_paused(1);
  job.on(0, [=] {
    EXPECT_STATUS(add(kOne), FERRY_ERR_TIMEOUT);
    with_limits(MiB, MiB, [=] { EXPECT_STATUS(add(kOne), FERRY_ERR_UNREACHABLE); });
  });
  job.resume(0);
  job.finish(1);
  job.on(0, [=] {
    for (int term = 1; term < 3; ++term) EXPECT_OK(add(kOne));
  });
  job.on_all([=] {
    EXPECT_FALSE(next());
    ferry_tasks_report report{.size = sizeof report};
    EXPECT_OK(ferry_tasks_progress(pool, &report));
    EXPECT_EQ(report.repeated, 0);
    EXPECT_OK(patiently([] { return ferry_tasks_end(pool); }));
    EXPECT_EQ(get(sum), 1003u);
  });
}

}  // namespace
}  // namespace ferry::test
