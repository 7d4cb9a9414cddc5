// A repair that crawls because of its receiver goes to another node.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

// Rank r is on node r, and its mirror on the next. So n1 takes a copy of the shards of r0 and r1 with it.
class Straggler : public Scenario {
 protected:
  void lose_n1(bool n0_has_been_fast = true) {
    start({.node_of = {0, 1, 2, 3, 4},
           .rules = {.lanes = 1, .mirror_width = 1, .lease = kLease, .expel = 40 * kLease},
           .limits = {.repair_window = 1, .image_bytes = 64}});
    segment = {SegmentId{kSegmentSlots + 2}, false, 8 * KiB};
    all(Order::alloc);
    if (n0_has_been_fast) job->agent(n0).memory.header().inboxes[0].bytes_sent += 32 * KiB;
    job->crash(n1, false);
    await([&] { return placement(r0).is_being_repaired(); });
    first = placement(r0);
  }
  void slow_all_paths_from(NodeId sender) {
    for (NodeId to{0}; raw(to) < job->nodes(); to = NodeId{raw(to) + 1}) job->network.slow_down(sender, to, kLease / 4);
  }

  Placement first;  // Of the shard of r0.
};
INSTANTIATE_TEST_SUITE_P(Seeds, Straggler, testing::Combine(testing::Range(1, 4), testing::Values(true)));

TEST_P(Straggler, GoesToAnotherNode) {
  lose_n1();
  job->network.slow_down(n0, first.mirror, kLease / 4);
  complete(r3, Order::fetch_add);
  EXPECT_NE(placement(r0).mirror, first.mirror);
}

TEST_P(Straggler, ASlowSenderTriesOnlyOneOther) {
  lose_n1();
  slow_all_paths_from(n0);
  pass(16 * kLease);
  EXPECT_TRUE(placement(r0).is_being_repaired());
  EXPECT_EQ(placement(r0).epoch, first.epoch + 1);
}

TEST_P(Straggler, NoneIsHandedOnWhileAllCrawl) {
  lose_n1();
  slow_all_paths_from(n0);
  slow_all_paths_from(n2);
  pass(8 * kLease);
  EXPECT_EQ(placement(r0), first);
}

TEST_P(Straggler, OneThatIsAsFastAsItsSenderEverWasGoesOn) {
  lose_n1(false);
  job->network.slow_down(n0, first.mirror, kLease / 10);
  pass(8 * kLease);
  EXPECT_EQ(placement(r0), first);
}

}  // namespace
}  // namespace ferry::sim
