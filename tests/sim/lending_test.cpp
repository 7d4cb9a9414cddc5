// Stories in which lent bytes are read long after they were sent.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class Lending : public Scenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, Lending, testing::Combine(kSeeds, testing::Bool()));

// A strided write carries its addresses in its payload. A deposed primary that found a later write's addresses there
// would overwrite the bytes of an open access.
TEST_P(Lending, DeposedPrimaryReadsNoAddressesFromAReusedBuffer) {
  start();
  issue(r0, access);
  run_to(r0, Point::stored);
  for (AgentThread* thread : job->agent(n0).threads()) thread->pause_until(kForever);
  job->process(r4).give({.what = put, .segment = segment, .target = r0, .strided = true});
  await([&] { return is_idle(r4); });
  job->process(r4).give({.what = stray, .segment = segment, .target = r2, .which = kFirstNote, .strided = true});
  await([&] { return is_idle(r4); });

  for (LaneThread& lane : job->agent(n0).lanes) lane.resume();
  pass(kLease / 16);
  job->agent(n0).conductor.resume();
  job->process(r0).resume();
  complete(r0, get);
}

// The shard of r0 is on n0 and n1. A reply that n1 has lent waits for n3, which is paused until it has been expelled.
class LentReply : public Scenario {
 protected:
  static constexpr NodeId n3{3};

  void SetUp() override {
    start({.node_of = {0, 1, 2, 3}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 3 * kLease}});
    complete(r2, accumulate);
    all(seal);
    for (NodeId holder : {n0, n1}) job->network.slow_down(holder, n3, kLease / 2);  // So both are asked.
    job->agent(n1).thread(0).link_is_full = false;                                  // And the mirror answers.
    job->process(r3).give({.what = get, .segment = segment, .relayed = true});
    await([&] { return job->network.lent_replies() > 0; });
    for (AgentThread* thread : job->agent(n3).threads()) thread->pause_until(kForever);
  }
  void without_n3(Order::What what) {
    for (Rank rank : {r0, r1, r2}) issue(rank, what);
    await([&] {
      return std::ranges::all_of(std::array{r0, r1, r2},
                                 [&](Rank r) { return job->process(r).is_halted() || is_idle(r); });
    });
  }
  // The network checks the bytes as they are read.
  void TearDown() override {
    EXPECT_EQ(job->network.lent_replies(), 0u);
    for (AgentThread* thread : job->agent(n3).threads()) thread->resume();
    Scenario::TearDown();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LentReply, testing::Combine(kSeeds, testing::Bool()));

TEST_P(LentReply, OutlastsAWriteAfterAnUnsealing) {
  without_n3(unseal);
  EXPECT_EQ(job->network.lent_replies(), 1u);
  complete(r2, accumulate);
  complete(r2, fence);
}

TEST_P(LentReply, OutlastsItsSegment) {
  without_n3(unseal);
  without_n3(Order::free);
  without_n3(allreduce);
  pass(kLease / 4);
}

TEST_P(LentReply, OutlastsATakeoverAndAWriteThroughSharedMemory) {
  without_n3(unseal);
  job->crash(n0, true);
  await_move();
  complete(r1, accumulate);
}

}  // namespace
}  // namespace ferry::sim
