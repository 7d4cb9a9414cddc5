// A node may confirm writes as soon as the store has answered it, however far off its next tick is.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

TEST(FirstFence, WaitsForNoTick) {
  for (int seed = 1; seed <= 20; ++seed) {
    Cluster job({.node_of = {0, 1, 2, 3, 4}, .rules = {.lanes = 1, .mirror_width = 1, .lease = 10min, .expel = 1h}},
                seed);
    job.world.run_for(1s);
    for (NodeId node{0}; raw(node) < 5; node = NodeId{raw(node) + 1}) {
      const NodeHeader& header = job.agent(node).memory.header();
      ASSERT_NE(header.in_job_until.load(), Instant{});
      const Instant answered = header.in_job_until.load() - trusted_part(10min);
      EXPECT_GE(header.confirms_until.load(), answered + trusted_part(1h)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace ferry::sim
