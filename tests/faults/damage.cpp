// Bytes that change between a sender and its receiver. resets.cpp changes them.
#include <gmock/gmock.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "faults/load.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

Shape with_damage(int nodes, int ranks_per_node, std::vector<std::string> settings = {}) {
  settings.insert(settings.end(), {"LD_PRELOAD=" RESETS_LIBRARY, "ASAN_OPTIONS=verify_asan_link_order=0"});
  return {nodes, ranks_per_node, settings};
}

uint64_t damage_reported(const Job& job, const nlohmann::json& from) {
  uint64_t count = 0;
  const nlohmann::json status = nlohmann::json::parse(job.status("--json"));
  for (const auto& link : status.at("damaged_links"))
    if (link.at("from") == from) count += link.at("messages").get<uint64_t>();
  return count;
}

TEST(Damage, EveryContributionIsAppliedOnceAndIntact) {
  Job job(with_damage(3, 2));
  Load load(job);
  board->damage_one_send_in = 40;
  await("damage", [] { return board->damaged >= 300; });
  job.await_rounds(20);
  load.stop();
  load.audit();
  for (int node = 0; node < 3; ++node) EXPECT_GT(damage_reported(job, node), 0u);
}

TEST(Damage, LargeTransfersAndCollectivesCarryOnOnEveryPath) {
  for (const char* direct_gets : {"FERRY_DIRECT_GETS=0", "FERRY_DIRECT_GETS=256"}) {
    Job job(with_damage(3, 2, {direct_gets}));
    board->damage_one_send_in = 30;
    job.on_all([] { run_large_transfers_and_collectives(8); });
    EXPECT_GT(board->damaged, 20u);
  }
}

TEST(Damage, TheEventLogsConnectionIsCheckedToo) {
  Job job(with_damage(3, 1));
  board->damage_one_send_in = 5;
  await("a report", [&] { return damage_reported(job, "store") > 0; });
  job.crash_rank(2);
  job.expect_failures_reported();
  board->damage_one_send_in = 0;
}

TEST(Damage, ALinkThatSpoilsEveryLargeMessageIsNamedAndNotFlooded) {
  Job job(with_damage(3, 1, {"FERRY_TIMEOUT=1s"}));
  const ferry_segment segment = job.allocate(64 * KiB);
  board->damage_from_bytes = 4 * KiB;
  board->damage_one_send_in = 1;
  const auto start = std::chrono::steady_clock::now();
  job.on(0, [=] {
    put_pattern({segment, 1, 0}, 64 * KiB, 7);
    EXPECT_STATUS(ferry_flush(1), FERRY_ERR_TIMEOUT);
  });
  board->damage_one_send_in = 0;
  const uint64_t tenths = (std::chrono::steady_clock::now() - start) / std::chrono::milliseconds(100);
  EXPECT_LT(board->damaged, 20 + 3 * tenths);  // The back-off reaches ten tries a second.
  EXPECT_THAT(job.status(""), testing::ContainsRegex("node 0 .* to node 1 .*damaged message"));
  job.on(0, [] { flush(1); });
  job.on(2, [=] { EXPECT_TRUE(holds_pattern({segment, 1, 0}, 64 * KiB, 7)); });
}

// A checksum would hide a reused buffer from the program, but not from the count.
TEST(Damage, OfCertainContentsEveryTimeIsOnlyADelay) {
  constexpr int64_t kWord = 0x5a5a5a5a5a5a5a5a;
  for (const size_t words : {4, 8192}) {
    Job job(with_damage(3, 1));
    const ferry_address far{job.allocate(words * sizeof kWord), 1, 0};
    board->damage_only_word = kWord;
    board->damage_one_send_in = 1;
    job.on_all([=] {
      const std::vector<int64_t> wanted(words, kWord);
      std::vector<int64_t> values = wanted, got(words);
      EXPECT_OK(ferry_allreduce(values.data(), words, FERRY_INT64, FERRY_MAX));
      EXPECT_OK(ferry_put(far, values.data(), words * sizeof kWord, nullptr));
      flush(1);
      EXPECT_OK(patiently([&] { return ferry_get(got.data(), far, words * sizeof kWord, nullptr); }));
      EXPECT_TRUE(got == wanted);
    });
    EXPECT_GT(board->damaged, 0u);
  }
}

TEST(Damage, NoneIsSeenByAPausedPrimaryWhoseOriginHasMovedOn) {
  Job job({3, 1, {"FERRY_LEASE=1s"}});
  const ferry_segment segment = job.allocate(64 * KiB);
  job.on(0, [=] {
    put({segment, 1, 0}, 1);  // Opens the connection.
    flush(1);
  });
  job.pause_agent(1);
  job.on(0, [=] {
    put_pattern({segment, 1, 0}, 64 * KiB, 1);
    flush(1);
    put_pattern({segment, 2, 0}, 64 * KiB, 2);
    flush(2);
  });
  job.resume(1);
  job.await_home({segment, 1, 0}, 0);
  job.on(1, [=] { EXPECT_TRUE(holds_pattern({segment, 1, 0}, 64 * KiB, 1)); });
  EXPECT_EQ(damage_reported(job, 0), 0u);
}

TEST(Damage, NoneIsSeenInGetsThatRaceWithAnOpenAccess) {
  Job job({2, 1});
  const ferry_segment segment = job.allocate(256 * KiB, {.unmirrored = true});  // So the stores are in place.
  job.start(1, [=] {
    void* open;
    ASSERT_OK(ferry_access_begin({segment, 1, 0}, 256 * KiB, FERRY_WRITE, &open));
    for (int turn = 0; !board->stop; ++turn) std::memset(open, turn, 256 * KiB);
    ASSERT_OK(ferry_access_end(open));
  });
  job.on(0, [=] {
    std::vector<std::byte> seen(256 * KiB);
    for (int turn = 0; turn < 500; ++turn) ASSERT_OK(ferry_get(seen.data(), {segment, 1, 0}, seen.size(), nullptr));
  });
  board->stop = true;
  job.finish(1);
  EXPECT_EQ(damage_reported(job, 1), 0u);
}

}  // namespace
}  // namespace ferry::test
