// A collective that has failed cleans up in a last round. A rank that is expelled in that round must be told so, and
// not why the call had failed, or it would carry on as a member of the job.
#include <filesystem>

#include <nlohmann/json.hpp>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

bool waits_for_the_other(const Job& job, int rank) {
  const nlohmann::json status = nlohmann::json::parse(job.status("--json"));
  return std::ranges::any_of(status.at("waits"), [&](const nlohmann::json& wait) {
    return wait.at("ranks") == std::vector{rank} && wait.at("awaited_ranks") == std::vector{1 - rank};
  });
}

// Two ranks take turns to run, so each gets one round ahead of the other. Returns the number of rounds once the call
// has ended, or else when rank `last % 2` waits in round `last`, counted from 0, while the other is paused.
int take_turns(Job& job, auto call, int last = INT_MAX) {
  for (int round = 0;; ++round) {
    const int rank = round % 2;
    if (round < 2)
      job.start(rank, call);
    else
      job.resume(rank);
    await("the next round", [&] { return job.has_finished(rank) || waits_for_the_other(job, rank); });
    if (round == last || job.has_finished(rank)) return round;
    job.pause_rank(rank);
  }
}

void expect_expelled_in_last_round(Job& job, ferry_status failure, auto call) {
  const int rounds = take_turns(job, call);
  job.resume(1 - rounds % 2);
  for (const int rank : {0, 1}) ASSERT_EQ(job.finish(rank), failure);

  ASSERT_EQ(take_turns(job, call, rounds - 1), rounds - 1);
  const int victim = (rounds - 1) % 2;
  job.crash_agent(victim);
  EXPECT_EQ(job.finish(victim), FERRY_ERR_EXPELLED);
  job.resume(1 - victim);
  EXPECT_EQ(job.finish(1 - victim), failure);
}

const Shape kTwoNodes{2, 1, {"FERRY_LEASE=500ms", "FERRY_EXPEL=2s"}};

TEST(ExpelledInCleanup, OfAnAllocation) {
  Job job(kTwoNodes);
  expect_expelled_in_last_round(job, FERRY_ERR_NO_MEMORY, [] {
    ferry_segment segment;
    return ferry_alloc(SIZE_MAX / 2, nullptr, &segment);
  });
}

TEST(ExpelledInCleanup, OfARestore) {
  struct {
    char text[64] = "/tmp/ferry-saves-XXXXXX";
  } path;
  ASSERT_NE(mkdtemp(path.text), nullptr);
  Job job(kTwoNodes);
  const ferry_segment saved = job.allocate(8);
  job.on_all([=] { EXPECT_OK(ferry_save(saved, path.text)); });
  EXPECT_TRUE(std::filesystem::remove(std::filesystem::path(path.text) / "save-1/rank-0"));
  expect_expelled_in_last_round(job, FERRY_ERR_DISK, [=] {
    ferry_segment segment;
    return ferry_restore(path.text, &segment);
  });
  std::filesystem::remove_all(path.text);
}

}  // namespace
}  // namespace ferry::test
