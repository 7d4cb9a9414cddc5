// Gets of sealed segments, which either copy answers. Node n is mirrored on node n + 1, and no lease ever runs out.
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBytes = 1 * MiB;

Shape ring(const std::string& direct_gets) {
  return {4,
          1,
          {"FERRY_DIRECT_GETS=" + direct_gets, "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_LANES=1", "FERRY_CACHE=0B",
           "FERRY_MIRROR_WIDTH=1"}};
}

ferry_address sealed_pattern(Job& job, int rank) {
  const ferry_address memory = {job.allocate(kBytes), rank, 0};
  job.on(0, [=] { put_pattern(memory, kBytes, 7); });
  job.on_all([=] { EXPECT_OK(ferry_seal(memory.segment)); });
  return memory;
}

TEST(SealedGets, WaitUnderHalfASecondWhicheverHolderFallsSilent) {
  for (const char* direct_gets : {"0", "64"}) {
    for (int silent : {1, 2}) {
      Job job(ring(direct_gets));
      const ferry_address memory = sealed_pattern(job, 1);
      const auto read_often = [=] {
        std::vector<uint64_t> words(kBytes / 8);
        for (int i = 0; i < 20; ++i) {
          const auto began = std::chrono::steady_clock::now();
          ASSERT_OK(ferry_get(words.data(), memory, kBytes, nullptr));
          EXPECT_LT(std::chrono::steady_clock::now() - began, 500ms);
          EXPECT_TRUE(words == pattern(kBytes, 7));
        }
      };
      job.on(0, read_often);
      job.pause_node(silent);
      job.on(0, read_often);
      job.resume(silent);
    }
  }
}

// The large put takes every buffer that its target may have, and leaves the rest of itself deferred.
TEST(SealedGets, DoNotWaitBehindWritesThatAreStuckOnTheSilentHolder) {
  Shape shape = ring("0");
  shape.settings.push_back("FERRY_TIMEOUT=1s");
  Job job(shape);
  const ferry_address memory = sealed_pattern(job, 1), other = {job.allocate(16 * MiB), 1, 0};
  job.pause_node(1);
  job.on(0, [=] {
    std::vector<uint64_t> words(16 * MiB / 8);
    EXPECT_STATUS(ferry_put(other, words.data(), 16 * MiB, nullptr), FERRY_ERR_TIMEOUT);
    words.resize(kBytes / 8);
    EXPECT_OK(ferry_get(words.data(), memory, kBytes, nullptr));
    EXPECT_TRUE(words == pattern(kBytes, 7));
  });
  job.resume(1);
  job.on(0, [] { flush(1); });
}

TEST(SealedGets, AMirrorOnTheReadersNodeNeedsNoAgent) {
  Job job(ring("0"));
  const ferry_address memory = sealed_pattern(job, 1);
  for (int node : {1, 2}) job.pause_agent(node);
  job.on(2, [=] {
    std::vector<uint64_t> words(kBytes / 8);
    EXPECT_OK(ferry_get(words.data(), memory, kBytes, nullptr));
    EXPECT_TRUE(words == pattern(kBytes, 7));
  });
  for (int node : {1, 2}) job.resume(node);
}

// The agent receives straight into a registered buffer, which its rank has long been using for something else.
TEST(SealedGets, TheSlowerReplyLandsNowhere) {
  static uint64_t* buffer;
  Job job(ring("0"));
  const ferry_address memory = sealed_pattern(job, 1);
  job.on(0, [=] { EXPECT_TRUE(holds_pattern(memory, kBytes, 7)); });
  job.pause_node(1);
  job.on(0, [=] {
    ASSERT_OK(ferry_buffer_alloc(kBytes, reinterpret_cast<void**>(&buffer)));
    EXPECT_OK(ferry_get(buffer, memory, kBytes, nullptr));
    std::fill_n(buffer, kBytes / 8, 1);
  });
  job.resume(1);
  job.on_all([=] { EXPECT_OK(ferry_unseal(memory.segment)); });
  job.on(0, [=] {
    EXPECT_TRUE(holds_pattern(memory, kBytes, 7));
    EXPECT_EQ(size_t(std::count(buffer, buffer + kBytes / 8, 1)), kBytes / 8);
  });
}

TEST(FirmSeals, EndAfterTheCrashOfANodeWhoseRanksHadFailedBefore) {
  Job job({4, 1});
  const ferry_address lone = {job.allocate(8, {.unmirrored = 1}), 3, 0}, word = {job.allocate(8), 0, 0};
  job.crash_rank(3);
  job.expect_failures_reported();
  job.on_all([=] { EXPECT_OK(patiently([&] { return ferry_seal_firmly(word.segment); })); });
  job.crash_node(3);
  job.on_all([=] {
    await("the node's failure", [&] {
      uint64_t value = 0;
      return ferry_get(&value, lone, sizeof value, nullptr) == FERRY_ERR_LOST;
    });
    EXPECT_OK(patiently([&] { return ferry_unseal(word.segment); }));
  });
  job.on(1, [=] { put(word, 7); });
  job.on_all([=] { EXPECT_OK(patiently([&] { return ferry_seal_firmly(word.segment); })); });
  job.crash_rank(2);
  job.on_all([=] { EXPECT_STATUS(patiently([&] { return ferry_unseal(word.segment); }), FERRY_ERR_STATE); });
}

}  // namespace
}  // namespace ferry::test
