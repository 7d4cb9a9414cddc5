// What groups leave behind: members that wait for one who has gone on, and state in the agents.
#include <fstream>
#include <thread>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

class AMalformedGroup : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(FromRank, AMalformedGroup, testing::Range(0, 5));

// The culprit is on the root of the tree or on a leaf, and alone on its node or not.
TEST_P(AMalformedGroup, FailsForTheOthersOnceItsMemberGoesOn) {
  Job job({.nodes = 3, .ranks_per_node = 2});
  job.on_all([culprit = GetParam()] {
    int group[] = {0, 1, 2, 3, 4};
    ferry_segment segment;
    const bool is_in_job = ferry_rank() < 5;
    if (ferry_rank() == culprit) group[0] = -1;
    if (is_in_job) {
      EXPECT_STATUS(ferry_alloc_group(group, 5, 8, nullptr, &segment), FERRY_ERR_ARGUMENT);
    }
    EXPECT_OK(ferry_barrier());
    group[0] = 0;
    if (is_in_job) {
      EXPECT_OK(ferry_alloc_group(group, 5, 8, nullptr, &segment));
    }
  });
}

ferry_status allocate_among(std::vector<int> group, ferry_segment* segment = nullptr) {
  ferry_segment unused;
  return ferry_alloc_group(group.data(), group.size(), 8, nullptr, segment ? segment : &unused);
}

// The culprit makes no further call until the others have returned. Node 9 is a leaf below node 1, and rank 10 is no
// member.
TEST(AGroup, DoesNotWaitForAMemberWhoseCallWasRefused) {
  Job job({.nodes = 11, .ranks_per_node = 1, .settings = {"FERRY_TIMEOUT=1s"}});
  for (const int culprit : {0, 1, 9}) {
    job.on_all([=] {
      std::vector<int> group{0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
      EXPECT_OK(patiently(ferry_barrier));
      if (ferry_rank() == 10) return;
      if (ferry_rank() == culprit) group[0] = -1;
      EXPECT_STATUS(allocate_among(group), FERRY_ERR_ARGUMENT);
    });
  }
}

// Such a group's rounds are those of the whole job, for which no agent can answer in a rank's place.
TEST(AGroup, OfAllRanksDoesNotWaitForAMemberWhoseSetHasOneTooMany) {
  Job job({.nodes = 2, .ranks_per_node = 1});
  for (const int extra : {1, 2, -1}) {
    job.on_all([=] {
      EXPECT_STATUS(ferry_rank() == 0 ? allocate_among({0, 1}) : allocate_among({1, extra, 0}), FERRY_ERR_ARGUMENT);
    });
    job.on_all([=] { EXPECT_STATUS(allocate_among({0, 1, extra}), FERRY_ERR_ARGUMENT); });
    job.on_all([] { EXPECT_OK(allocate_among({0, 1})); });
  }
}

// Rank 1 is on the waiter's node, and rank 2 is not.
TEST(AGroup, DoesNotWaitForAMemberWithAStaleHandle) {
  Job job({.nodes = 2, .ranks_per_node = 2, .settings = {"FERRY_TIMEOUT=1s"}});
  for (const int culprit : {1, 2}) {
    static ferry_segment freed, current;
    const auto together = [&](auto step) { job.start(0, step), job.on(culprit, step), job.finish(0); };
    together([=] {
      EXPECT_OK(allocate_among({0, culprit}, &freed));
      EXPECT_OK(ferry_free(freed));
      EXPECT_OK(allocate_among({0, culprit}, &current));
    });
    together([] { EXPECT_STATUS(ferry_seal(ferry_rank() == 0 ? current : freed), FERRY_ERR_ARGUMENT); });
    together([] { EXPECT_OK(ferry_seal(current)); });
  }
}

// Rank 2 is late, so rank 1's second call comes while its first still counts for the round.
TEST(AGroup, StaysInStepWithAMemberThatTriesAgain) {
  Job job({.nodes = 4, .ranks_per_node = 1, .settings = {"FERRY_TIMEOUT=200ms"}});
  const auto until_done = [] {
    int calls = 1;
    while (allocate_among({0, 1, 2}) != FERRY_OK) ++calls;
    return calls;
  };
  job.on(1, [] { EXPECT_STATUS(allocate_among({1, 1}), FERRY_ERR_ARGUMENT); });
  job.start(0, until_done);
  std::this_thread::sleep_for(std::chrono::seconds(1));
  for (const int rank : {1, 2}) job.start(rank, until_done);
  EXPECT_EQ(job.finish(1), 1);
  EXPECT_EQ(job.finish(0), job.finish(2));
}

TEST(AGroup, WaitsForASlowMemberThatHasMadeTheSameMistake) {
  Job job({.nodes = 3, .ranks_per_node = 1, .settings = {"FERRY_TIMEOUT=200ms"}});
  for (const int rank : {0, 1}) job.on(rank, [] { EXPECT_STATUS(allocate_among({0, 1, 1}), FERRY_ERR_ARGUMENT); });
  const auto allocate = [] { EXPECT_OK(allocate_among({0, 1})); };
  job.start(0, allocate);
  std::this_thread::sleep_for(std::chrono::seconds(1));
  ASSERT_FALSE(job.has_finished(0));
  job.on(1, allocate);
  job.finish(0);
}

// Ranks 1 and 2 make the same mistake in a group of their own. Then rank 1 is late for a group with rank 0.
TEST(AGroup, WaitsForASlowMemberWhoseMistakeWasInAnotherGroup) {
  Job job({.nodes = 4, .ranks_per_node = 1, .settings = {"FERRY_TIMEOUT=200ms"}});
  const auto free_twice = [] {
    ferry_segment segment;
    EXPECT_OK(allocate_among({1, 2}, &segment));
    EXPECT_OK(patiently([&] { return ferry_free(segment); }));
    EXPECT_STATUS(ferry_free(segment), FERRY_ERR_ARGUMENT);
  };
  job.start(1, free_twice), job.on(2, free_twice), job.finish(1);
  for (const int rank : {1, 2}) job.on(rank, [] { EXPECT_STATUS(allocate_among({1, 2, 2}), FERRY_ERR_ARGUMENT); });
  const auto allocate = [] { EXPECT_OK(patiently([] { return allocate_among({0, 1}); })); };
  job.start(0, allocate);
  std::this_thread::sleep_for(std::chrono::seconds(1));
  ASSERT_FALSE(job.has_finished(0));
  job.on(1, allocate);
  job.finish(0);
}

// Rank 0 has made a mistake too, but in another group. And rank 1 goes on to a group of its own.
TEST(AGroup, DoesNotWaitForARefusedMemberWhateverOtherGroupsDo) {
  Job job({.nodes = 3, .ranks_per_node = 1, .settings = {"FERRY_TIMEOUT=1s"}});
  static ferry_segment freed, current;
  const auto prepare = [] {
    EXPECT_OK(allocate_among({0, 1}, &freed));
    EXPECT_OK(patiently([] { return ferry_free(freed); }));
    EXPECT_OK(patiently([] { return allocate_among({0, 1}, &current); }));
  };
  job.start(0, prepare), job.on(1, prepare), job.finish(0);
  job.on(1, [] {
    EXPECT_STATUS(ferry_seal(freed), FERRY_ERR_ARGUMENT);
    EXPECT_OK(patiently([] { return allocate_among({1}); }));
  });
  job.on(0, [] {
    EXPECT_STATUS(allocate_among({0, 2, 2}), FERRY_ERR_ARGUMENT);
    EXPECT_STATUS(patiently([] { return ferry_seal(current); }), FERRY_ERR_ARGUMENT);
  });
}

// Rank 1's second call waits behind the round that its first counts for. That needs rank 2, which waits for rank 1.
TEST(AGroup, ThatWaitsForAMemberWhichIsTryingAgainElsewhereFails) {
  Job job({.nodes = 4, .ranks_per_node = 1, .settings = {"FERRY_TIMEOUT=200ms"}});
  const auto allocate = [] {
    if (ferry_rank() < 3) {
      EXPECT_STATUS(allocate_among(ferry_rank() < 2 ? std::vector{0, 1, 2} : std::vector{1, 2}), FERRY_ERR_ARGUMENT);
    }
    EXPECT_OK(patiently(ferry_barrier));
  };
  job.on(1, [] { EXPECT_STATUS(allocate_among({1, 1}), FERRY_ERR_ARGUMENT); });
  job.start(0, allocate);
  std::this_thread::sleep_for(std::chrono::seconds(1));
  for (const int rank : {1, 2, 3}) job.start(rank, allocate);
  job.finish_all();
}

// Each of the first ranks names itself and the next, in a ring. The last rank waits for the ring from outside it.
TEST(AGroup, ThatWaitsForAnotherWhichWaitsForItFails) {
  for (const Shape& shape : {Shape{1, 4}, Shape{2, 2}, Shape{4, 1}, Shape{3, 2}}) {
    Job job(shape);
    job.on_all([] {
      const int ring = ferry_size() - 1;
      std::vector<int> group{ferry_rank(), (ferry_rank() + 1) % ring};
      if (ferry_rank() == ring) group = {0, 1, ring};
      ferry_segment segment;
      EXPECT_STATUS(ferry_alloc_group(group.data(), group.size(), 8, nullptr, &segment), FERRY_ERR_ARGUMENT);
      EXPECT_OK(ferry_barrier());
      const int pair[] = {0, 1};
      if (ferry_rank() < 2) {
        EXPECT_OK(ferry_alloc_group(pair, 2, 8, nullptr, &segment));
      }
    });
  }
}

TEST(AGroup, ReportsAFailureOnce) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  job.crash_rank(3);
  job.expect_failures_reported();
  job.on_all([] {
    const int group[] = {1, 2, 3};
    ferry_segment segment;
    if (ferry_rank() > 0) {
      EXPECT_STATUS(ferry_alloc_group(group, 3, 8, nullptr, &segment), FERRY_ERR_RANKS_FAILED);
    }
    EXPECT_OK(ferry_barrier());
    if (ferry_rank() > 0) {
      EXPECT_OK(ferry_free(segment));
    }
  });
}

long private_kib(pid_t pid) {
  std::ifstream status("/proc/" + std::to_string(pid) + "/status");
  long kib = 0;
  for (std::string word; status >> word;)
    if (word == "RssAnon:") status >> kib;
  return kib;
}

// The bits of each number name the members.
void use_groups(int first, int last, bool with_barriers = true) {
  for (int bits = first; bits < last; ++bits) {
    std::vector<int> group;
    for (int rank = 0; rank < ferry_size(); ++rank)
      if (bits >> rank & 1) group.push_back(rank);
    if (ferry_segment segment; bits >> ferry_rank() & 1) {
      EXPECT_OK(ferry_alloc_group(group.data(), group.size(), 0, nullptr, &segment));
      EXPECT_OK(ferry_free(segment));
    }
    if (with_barriers && bits % 64 == 0) {
      EXPECT_OK(ferry_barrier());
    }
  }
}

TEST(AGroup, DoesNotUseUpAReportThatARefusedCallOwesTheWholeJob) {
  Job job({3, 1, {"FERRY_MEMORY=256MiB"}});
  static ferry_segment table;
  job.on_all([] {
    const int members[] = {0, 1};
    EXPECT_OK(ferry_rank() == 2 ? FERRY_OK : ferry_alloc_group(members, 2, 8, nullptr, &table));
  });
  job.crash_rank(2);
  job.on_all([] {
    ferry_segment huge;
    EXPECT_STATUS(patiently([&] { return ferry_alloc(1024 * MiB, nullptr, &huge); }), FERRY_ERR_NO_MEMORY);
    EXPECT_OK(patiently([] { return ferry_seal(table); }));
    EXPECT_STATUS(patiently(ferry_barrier), FERRY_ERR_RANKS_FAILED);
    EXPECT_OK(patiently(ferry_barrier));
  });
}

TEST(AGroup, IsForgottenByItsAgent) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers keep what is freed";
#endif
  Job job({.nodes = 1, .ranks_per_node = 11});
  job.on_all([] { use_groups(1, 256); });
  const long before = private_kib(job.agent(0));
  job.on_all([] { use_groups(256, 2048); });
  EXPECT_LT(private_kib(job.agent(0)) - before, 300);
}

TEST(AGroup, IsForgottenWithoutACollectiveOfTheWholeJob) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers keep what is freed";
#endif
  Job job({.nodes = 3, .ranks_per_node = 4});
  job.on_all([] { use_groups(1280, 1536, false); });
  const long before[] = {private_kib(job.agent(0)), private_kib(job.agent(2))};
  job.on_all([] { use_groups(1536, 2560, false); });
  EXPECT_LT(private_kib(job.agent(0)) - before[0], 400);
  EXPECT_LT(private_kib(job.agent(2)) - before[1], 400);
}

// Its segments still get ids of their own, its sealings are told apart, and it hears of a failure once.
TEST(AGroup, WorksAsEverOnNodesThatRememberNoMore) {
  Job job({.nodes = 3, .ranks_per_node = 3});
  job.on_all([] { use_groups(1, 256, false); });
  static ferry_segment first, second;
  job.on_all([] {
    if (ferry_rank() % 4 != 0) return;
    const int group[] = {0, 4, 8};
    EXPECT_OK(ferry_alloc_group(group, 3, 1 << 20, nullptr, &first));
    EXPECT_OK(ferry_free(first));
    EXPECT_OK(ferry_alloc_group(group, 3, 1 << 20, nullptr, &second));
    EXPECT_NE(first.id, second.id);
    for (char turn = 1; turn <= 3; ++turn) {
      std::vector<char> block(64 << 10, turn);
      EXPECT_OK(ferry_put({second, ferry_rank(), 0}, block.data(), block.size(), nullptr));
      EXPECT_OK(ferry_seal(second));
      for (int get = 0; get < 24; ++get) {
        EXPECT_OK(ferry_get(block.data(), {second, group[get % 3], 0}, block.size(), nullptr));
        EXPECT_EQ(block[0], turn);
      }
      EXPECT_OK(ferry_unseal(second));
    }
  });
  job.crash_rank(4);
  job.on_all([] {
    if (ferry_rank() % 4 != 0) return;
    EXPECT_STATUS(ferry_seal(second), FERRY_ERR_RANKS_FAILED);
    EXPECT_OK(ferry_free(second));
  });
  job.expect_failures_reported();
}

}  // namespace
}  // namespace ferry::test
