// A large reply on a rank's own connection may lie unread for long. These fail if unsealed bytes are lent,
// or if a mirror loses anything in taking sealed ones back.
#include <nlohmann/json.hpp>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBytes = 64 * KiB;
alignas(4096) uint64_t buffer[kBytes / 8];
ferry_request request;

Shape three_nodes() {
  return {3,
          1,
          {"FERRY_DIRECT_GETS=64", "FERRY_LEASE=10min", "FERRY_EXPEL=1h", "FERRY_LANES=1", "FERRY_MIRROR_WIDTH=1",
           "LD_PRELOAD=" RESETS_LIBRARY, "ASAN_OPTIONS=verify_asan_link_order=0"}};
}

uint64_t damage_reported(const Job& job) {
  uint64_t count = 0;
  const nlohmann::json status = nlohmann::json::parse(job.status("--json"));
  for (const auto& link : status.at("damaged_links")) count += link.at("messages").get<uint64_t>();
  return count;
}

// Rank 1's memory, with a pattern in it, and a connection to it from rank 0.
ferry_address prepare(Job& job) {
  const ferry_address memory = {job.allocate(kBytes), 1, 0};
  job.on(1, [=] {
    put_pattern(memory, kBytes, 7);
    flush(1);
  });
  await("a direct get", [&] {
    return 0 != job.on(0, [=] {
      const uint64_t before = node_counters().bytes_sent;
      get(memory);
      return node_counters().bytes_sent == before;
    });
  });
  return memory;
}

// The reply lies unread in rank 0's socket when this returns.
void start_get(Job& job, ferry_address memory) {
  const auto served = [&] { return job.on(1, [] { return node_counters().requests_served; }); };
  const auto before = served();
  job.on(0, [=] { EXPECT_OK(ferry_get(buffer, memory, kBytes, &request)); });
  await("the reply", [&] { return served() > before; });
  std::this_thread::sleep_for(20ms);
}

bool buffer_holds(uint64_t factor) { return std::ranges::equal(buffer, pattern(kBytes, factor)); }

TEST(LentReplies, ShowNoWriteThatCameLaterAndIsNotMirrored) {
  Job job(three_nodes());
  const ferry_address memory = prepare(job);
  start_get(job, memory);
  job.pause_agent(2);
  job.on(1, [=] { put_pattern(memory, kBytes, 8); });
  job.on(0, [] {
    int done = 0;
    for (int i = 0; i < 20 && !done; ++i, std::this_thread::sleep_for(1ms)) EXPECT_OK(ferry_test(&request, &done));
    EXPECT_TRUE(!done || buffer_holds(7));
  });
  job.resume(2);
  job.on(0, [] {
    if (request.id != 0) {
      EXPECT_OK(patiently([] { return ferry_wait(&request); }));
    }
    EXPECT_TRUE(buffer_holds(7) || buffer_holds(8));
  });
  EXPECT_EQ(damage_reported(job), 0u);
}

// XXH3 multiplies the halves of each word, after mixing in a key. Low halves that cancel the key leave only the sum of
// the words, so every split of 100 between these two gives the same checksum.
std::vector<uint64_t> split_of_100(uint64_t first) {
  std::vector<uint64_t> words(kBytes / 8);
  words[0] = first << 32 | 0x396cfeb8;
  words[8] = (100 - first) << 32 | 0x2c81017c;
  return words;
}

TEST(LentReplies, ShowNoUnmirroredWriteThatKeepsTheChecksum) {
  Job job(three_nodes());
  const ferry_address memory = prepare(job);
  job.on(1, [=] {
    EXPECT_OK(ferry_put(memory, split_of_100(70).data(), kBytes, nullptr));
    flush(1);
  });
  start_get(job, memory);
  job.pause_agent(2);
  job.on(1, [=] { EXPECT_OK(ferry_put(memory, split_of_100(30).data(), kBytes, nullptr)); });
  job.on(0, [] {
    int done = 0;
    for (int i = 0; i < 20 && !done; ++i, std::this_thread::sleep_for(1ms)) EXPECT_OK(ferry_test(&request, &done));
    if (done) {
      EXPECT_EQ(buffer[0] >> 32, 70u);
    }
  });
  job.resume(2);
  job.on(0, [] {
    if (request.id != 0) {
      EXPECT_OK(patiently([] { return ferry_wait(&request); }));
    }
  });
}

TEST(LentReplies, BlameNoLinkForBytesThatChangeAndChangeBack) {
  Job job(three_nodes());
  const ferry_address memory = prepare(job);
  start_get(job, memory);
  job.pause_agent(1);
  job.on(1, [=] { put_pattern(memory, kBytes, 8); });
  job.on(0, [] {
    int done = 0;
    EXPECT_OK(ferry_test(&request, &done));
  });
  job.on(1, [=] { put_pattern(memory, kBytes, 7); });
  job.resume(1);
  job.on(0, [] {
    if (request.id != 0) {
      EXPECT_OK(patiently([] { return ferry_wait(&request); }));
    }
    EXPECT_TRUE(buffer_holds(7));
  });
  EXPECT_EQ(damage_reported(job), 0u);
}

TEST(LentReplies, DamageToOneIsStillCounted) {
  Job job(three_nodes());
  const ferry_address memory = prepare(job);
  board->damage_from_bytes = 4 * KiB;
  board->damage_one_send_in = 1;
  start_get(job, memory);
  await("damage", [] { return board->damaged > 0; });
  board->damage_one_send_in = 0;
  job.on(0, [] {
    EXPECT_OK(patiently([] { return ferry_wait(&request); }));
    EXPECT_TRUE(buffer_holds(7));
  });
  EXPECT_EQ(damage_reported(job), 1u);
}

TEST(LentReplies, AKeptCopyOfAHotRangeHidesNoWriteAndOutlastsItsNode) {
  for (const char* direct_gets : {"FERRY_DIRECT_GETS=0", "FERRY_DIRECT_GETS=64"}) {
    Job job({3, 1, {direct_gets, "FERRY_MIRROR_WIDTH=1"}});
    const ferry_address memory = {job.allocate(kBytes), 1, 0};
    const auto write = [&](int writer, uint64_t identity) {
      job.on(writer, [=] {
        put_pattern(memory, kBytes, identity);
        flush(1);
      });
    };
    const auto read_often = [&](int reader, uint64_t identity) {
      job.on(reader, [=] {
        for (int time = 0; time < 20; ++time) EXPECT_TRUE(holds_pattern(memory, kBytes, identity));
      });
    };
    for (uint64_t identity = 1; identity <= 7; ++identity) write(identity % 3, identity), read_often(0, identity);
    job.on(0, [=] { EXPECT_OK(ferry_get(buffer, memory, kBytes, &request)); });
    write(1, 8), read_often(2, 8);
    EXPECT_EQ(damage_reported(job), 0u);
    job.crash_node(1);
    job.on(0, [] {
      EXPECT_OK(patiently([] { return ferry_wait(&request); }));
      EXPECT_TRUE(buffer_holds(7) || buffer_holds(8));
    });
    job.expect_failures_reported();
    read_often(0, 8);
  }
}

// The last loans of each sealing are never repaid, so the mirror replaces their pages: at a write, or to take over.
TEST(LentReplies, AMirrorKeepsEveryByteThroughRecalls) {
  for (const char* direct_gets : {"FERRY_DIRECT_GETS=0", "FERRY_DIRECT_GETS=64"}) {
    constexpr size_t kPart = 4 * MiB;
    Job job({3, 1, {direct_gets, "FERRY_CACHE=0", "FERRY_MIRROR_WIDTH=1"}});
    const ferry_address memory = {job.allocate(kPart), 1, 0};
    const auto add = [=] {
      add_pattern(memory, kPart, 1);
      flush(1);
    };
    const auto seal_and_read = [&](uint64_t identity, int times) {
      job.on_all([=] { EXPECT_OK(ferry_seal(memory.segment)); });
      for (int time = 0; time < times; ++time) job.on_all([=] { EXPECT_TRUE(holds_pattern(memory, kPart, identity)); });
    };
    for (uint64_t identity = 1; identity <= 3; ++identity) {
      if (identity > 1) job.on_all([=] { EXPECT_OK(ferry_unseal(memory.segment)); });
      job.on(0, add);
      seal_and_read(identity, 12);
    }
    EXPECT_EQ(damage_reported(job), 0u);
    job.crash_node(1);
    job.expect_failures_reported();
    job.on_all([=] { EXPECT_TRUE(holds_pattern(memory, kPart, 3)); });
  }
}

}  // namespace
}  // namespace ferry::test
