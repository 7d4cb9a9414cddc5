// A node that has not heard of a failure would still apply a late write of the failed. So none of its ranks may learn
// anything from a rank that has heard, such as that a mutex which was taken over is free again.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class NewsOfFailures : public Scenario {
 protected:
  // The shard of r0 is on n0 and n1. Only n2 does not hear from the store.
  void fail_a_rank_unknown_to_n2() {
    job->store.cut_off(n2, kLong);
    job->kill(r3);
    await([&] { return job->agent(n0).memory.entry(r3).failed_at != 0; });
  }
  bool n2_has_heard() { return job->agent(n2).memory.header().failures > 0; }
};
INSTANTIATE_TEST_SUITE_P(Seeds, NewsOfFailures, testing::Combine(kSeeds, testing::Bool()));

TEST_P(NewsOfFailures, ANodeIsNotServedUntilItHasHeard) {
  start();
  job->agent(n2).conductor.pause_until(kForever);
  fail_a_rank_unknown_to_n2();
  complete(r0, swap);
  issue(r4, swap);
  issue(r4, fence);
  pass(kLease / 4);
  EXPECT_FALSE(is_idle(r4));
  job->agent(n2).conductor.resume();
  await([&] { return is_idle(r4); });
  EXPECT_TRUE(n2_has_heard());
}

TEST_P(NewsOfFailures, ANodeWithoutTheStoreHearsFromOthers) {
  start();
  fail_a_rank_unknown_to_n2();
  pass(kLease);
  EXPECT_TRUE(n2_has_heard());
}

}  // namespace
}  // namespace ferry::sim
