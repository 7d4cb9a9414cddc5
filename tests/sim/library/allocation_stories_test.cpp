// Fixed stories about allocations, on the shipped library. Unlike the simulator's own ranks, it drops the parts of
// those that have failed.
#include "ferry.h"
#include "sim/library/threads.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

class AllocationStory : public Scenario {
 protected:
  ~AllocationStory() override {
    job->close_lanes();
    may_begin = ~RankSet{};
    for (Threads& rank : ranks_) rank.expel();
  }
  void TearDown() override { EXPECT_EQ(job->world.violation(), ""); }

  // Each node has one rank, which makes one allocation once it may. That is too large for n4.
  void launch() {
    Config config{.node_of = {0, 1, 2, 3, 4, 5}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease}};
    config.memory = {16 * MiB, 16 * MiB, 16 * MiB, 16 * MiB, 32 * KiB, 16 * MiB};
    config.library_ops = 1024;
    build(config);
    const std::vector<std::string> settings{"FERRY_SPIN=0", "FERRY_LOG=error", "FERRY_LEASE=40ms"};
    for (const Process& each : job->processes) {
      const Rank rank = each.rank;
      ranks_.emplace_back(job->agent(NodeId{raw(rank)}), job->process(rank), settings, [=, this] {
        while ((may_begin & set_of(rank)) == 0) ranks_[raw(rank)].sleep(kLease / 16);
        ferry_segment made;
        statuses[rank] = ferry_alloc(64 * KiB, nullptr, &made);
      });
    }
    pass(kLease);
  }
  std::size_t segments_on(NodeId node) {
    return job->agent(node).lanes[0].lane->copy_of(shard_of(r0))->segments().size();
  }

  RankSet may_begin = 0;
  std::map<Rank, ferry_status> statuses;

 private:
  std::deque<Threads> ranks_;
};
INSTANTIATE_TEST_SUITE_P(, AllocationStory, testing::Combine(kSeeds, testing::Values(true)));

// While the move's proposal hangs, the primary keeps what the third copy refuses. Its rank does not live to drop that.
TEST_P(AllocationStory, SurvivorsDropWhatAPrimaryHasKeptForADeadRank) {
  launch();
  bool hangs = false;
  job->store.on_proposal = [&](const Event& event) {
    if (event.kind == EventKind::move && event.rank == r0 && !std::exchange(hangs, true))
      job->store.cut_off(n0, 4 * kLease);
  };
  job->drain(n1, true);
  await([&] { return hangs; });
  job->store.on_proposal = [](const Event&) {};
  const NodeId third = placement(r0).invited;
  ASSERT_EQ(third, NodeId{4});
  may_begin = set_of(r0);
  await([&] { return placement(r0).mirror == third && placement(r0).retiring == kNoNode; });
  job->kill(r0);
  pass(kLease);
  ASSERT_EQ(segments_on(n0), 1);
  ASSERT_EQ(segments_on(third), 0);

  may_begin = ~RankSet{};
  await([&] { return statuses.size() == job->ranks() - 1; });
  for (const auto& [rank, status] : statuses) EXPECT_EQ(status, FERRY_ERR_NO_MEMORY);
  EXPECT_EQ(segments_on(n0), 0);
  job->finish();
}

}  // namespace
}  // namespace ferry::sim
