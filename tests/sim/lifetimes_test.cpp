// Ranks that end at awkward moments, or not when their node does.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;
using Lifetime = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, Lifetime, testing::Combine(kSeeds, testing::Bool()));

TEST_P(Lifetime, WrappedRankDoesNotReadStaleMemory) {
  start();
  job->kill_group(n0, set_of(r1), 3 * kLease);
  issue(r2, accumulate);
  for (int reads = 0; reads < 32; ++reads) {
    issue(r1, get);
    pass(kLease / 16);
  }
  EXPECT_GT(job->process(r1).direct_reads, 0);
  EXPECT_TRUE(is_idle(r2));
}

TEST_P(Lifetime, LeaseIsSkippedOnceTheWrappedRankHasGoneToo) {
  start();
  job->kill_group(n0, set_of(r1), kLease / 8);
  pass(kLease / 2);
  EXPECT_NE(placement(r0).primary, n0);
}

// The conductor marks a local rank and then counts it, and a lane may look in between.
TEST_P(Lifetime, LaneSleepsAfterItHasClearedASeatBeforeItWasCounted) {
  start();
  Agent& agent = job->agent(n0);
  Lane& lane = *agent.lanes[0].lane;
  for (Rank rank : {r0, r1}) {
    job->process(rank).halt();
    agent.memory.local_rank(job->process(rank).local_rank).exited = true;
  }
  for (int exit = 0; exit < 2; ++exit) {
    ++agent.memory.header().exits;
    lane.poll(agent.lanes[0].now());
  }
  EXPECT_FALSE(lane.has_work());
  for (LaneThread& thread : agent.lanes) thread.ring();
}

}  // namespace
}  // namespace ferry::sim
