// A rank whose every allocation fails must still be told truly what became of its operations.
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <cstdlib>
#include <fstream>
#include <thread>
#include <utility>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

// Makes the call while malloc has nothing left to give, of any size.
ferry_status without_heap(auto call) {
  rlimit data;
  getrlimit(RLIMIT_DATA, &data);
  const rlimit no_more{1, data.rlim_max};
  setrlimit(RLIMIT_DATA, &no_more);
  struct Block {
    Block* next;
  }* taken = nullptr;
  for (size_t bytes = 4 * KiB; bytes >= sizeof(Block); bytes -= sizeof(Block))
    while (void* block = std::malloc(bytes)) taken = new (block) Block{taken};
  const ferry_status status = call();
  setrlimit(RLIMIT_DATA, &data);
  while (taken != nullptr) std::free(std::exchange(taken, taken->next));
  return status;
}

class ARankWithoutMemory : public testing::Test {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "the sanitizers cannot run under a limit on memory";
#endif
  }

  Job job{{2, 1, {"FERRY_TIMEOUT=1s", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_DIRECT_GETS=0"}}};
  const ferry_address word = {job.allocate(8 * MiB, {.unmirrored = true}), 1, 0};
};

TEST_F(ARankWithoutMemory, IsRefusedAndNotEnded) {
  job.on(0, [word = word] {
    const std::vector<uint64_t> words = pattern(8 * MiB, 1);
    rlimit files;
    getrlimit(RLIMIT_FSIZE, &files);
    const rlimit no_files{0, files.rlim_max};
    setrlimit(RLIMIT_FSIZE, &no_files);
    const ferry_status status = without_heap([&] { return ferry_put(word, words.data(), 8 * MiB, nullptr); });
    setrlimit(RLIMIT_FSIZE, &files);
    EXPECT_EQ(status, FERRY_ERR_NO_MEMORY);
    EXPECT_THAT(ferry_last_error(), testing::HasSubstr("out of memory"));
  });
}

TEST_F(ARankWithoutMemory, KeepsNoHoldOfAnAccessThatWasRefused) {
  Job pairs({2, 2, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address shared = {pairs.allocate(4 * KiB), 0, 0}, beside = {shared.segment, 0, KiB};
  static void* pointer;
  pairs.on(1, [=] {
    await_in_place(shared);
    EXPECT_EQ(without_heap([&] { return ferry_access_begin(shared, 8, FERRY_WRITE, &pointer); }), FERRY_ERR_NO_MEMORY);
  });
  pairs.on(0, [=] {
    ASSERT_OK(ferry_access_begin(shared, 8, FERRY_WRITE, &pointer));
    *static_cast<uint64_t*>(pointer) = 42;
  });
  pairs.crash_rank(1);
  pairs.expect_failures_reported();
  pairs.on(0, [=] {
    put(beside, 1), flush(0);
    EXPECT_OK(ferry_access_end(pointer));
    EXPECT_EQ(get(shared), 42u);
  });
}

TEST_F(ARankWithoutMemory, IsNotToldThatAnAtomicUnderWayDidNothing) {
  const auto add = [word = word] { return ferry_fetch_add(word, FERRY_INT64, 1, nullptr, nullptr); };
  job.on(0, [=] { EXPECT_OK(add()); });
  job.pause_node(1);
  job.on(0, [=] { EXPECT_EQ(without_heap(add), FERRY_ERR_TIMEOUT); });
  job.resume(1);
  job.on(0, [word = word] { EXPECT_EQ(get(word), 2u); });
}

TEST_F(ARankWithoutMemory, IsGivenItsFirstWarning) {
  const ferry_address sum = {job.allocate(8, {.sums = FERRY_SUMS_EXACT}), 1, 0};
  job.on(0, [=] {
    const double too_large = 1e30;
    EXPECT_OK(ferry_accumulate(sum, &too_large, sizeof too_large, FERRY_DOUBLE, nullptr, nullptr));
    EXPECT_EQ(without_heap([] { return ferry_flush(0); }), FERRY_OK);
    EXPECT_EQ(without_heap([] { return ferry_flush(1); }), FERRY_ERR_INEXACT);
    EXPECT_OK(ferry_fence());
  });
}

TEST_F(ARankWithoutMemory, LetsAThreadMakeItsFirstCall) {
  job.on(0, [] { std::jthread([] { EXPECT_EQ(without_heap(ferry_fence), FERRY_OK); }); });
}

// The puts hold the ops that have been used before. So each get takes a new one, and finds no room to note its row.
TEST_F(ARankWithoutMemory, KeepsItsOpsThroughManyRefusals) {
  job.pause_node(1);
  job.on(0, [word = word] {
    for (uint64_t value = 1; value <= 8; ++value) EXPECT_OK(ferry_put(word, &value, sizeof value, nullptr));
    const ferry_status last = without_heap([&] {
      uint64_t value;
      ferry_status status = FERRY_ERR_NO_MEMORY;
      for (int call = 0; call < 5000 && status == FERRY_ERR_NO_MEMORY; ++call)
        status = ferry_get(&value, word, sizeof value, nullptr);
      return status;
    });
    EXPECT_EQ(last, FERRY_ERR_NO_MEMORY);
  });
  job.resume(1);
  job.on(0, [word = word] { EXPECT_EQ(get(word), 8u); });
}

TEST_F(ARankWithoutMemory, CanGiveUpAGetIntoARegisteredBuffer) {
  job.pause_node(1);
  job.on(0, [word = word] {
    void* buffer;
    ferry_request request;
    ASSERT_OK(ferry_buffer_alloc(MiB, &buffer));
    ASSERT_OK(ferry_get(buffer, word, MiB, &request));
    EXPECT_EQ(without_heap([&] { return ferry_abandon(&request); }), FERRY_OK);
    std::memset(buffer, 1, MiB);
  });
  job.resume(1);
}

TEST_F(ARankWithoutMemory, AbandonsAGetAtOnceWithoutMappings) {
  size_t most = 0;
  std::ifstream("/proc/sys/vm/max_map_count") >> most;
  if (most > 2'000'000) GTEST_SKIP() << "it would take too long to use them up";
  job.pause_node(1);
  job.on(0, [word = word, most] {
    std::byte* buffer;
    ferry_request request;
    ASSERT_OK(ferry_buffer_alloc(3 * MiB, reinterpret_cast<void**>(&buffer)));
    ASSERT_OK(ferry_get(buffer + MiB, word, MiB, &request));
    const size_t page = getpagesize(), bytes = 2 * most * page;
    auto* filler = static_cast<std::byte*>(mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (size_t at = page; at < bytes && mprotect(filler + at, page, PROT_READ) == 0;) at += 2 * page;
    const ferry_status status = ferry_abandon(&request);
    munmap(filler, bytes);
    EXPECT_OK(status);
  });
  job.resume(1);
}

// The library has room to record the first piece, from the get before, and not the second.
TEST_F(ARankWithoutMemory, KeepsTheBufferOfAGetThatFailed) {
  static std::vector<uint64_t> words;
  job.on(0, [word = word] {
    put_pattern(word, MiB, 1);
    flush(1);
    EXPECT_EQ(get(word), 1u);
    words.assign(MiB / 8, 0);
  });
  job.pause_node(1);
  job.on(0, [word = word] {
    EXPECT_FALSE(is_done(without_heap([&] { return ferry_get(words.data(), word, MiB, nullptr); })));
  });
  job.resume(1);
  job.on(0, [word = word] {
    EXPECT_TRUE(holds_pattern(word, MiB, 1));
    EXPECT_EQ(words[0], 0u) << "data arrived after the call had failed";
  });
}

}  // namespace
}  // namespace ferry::test
