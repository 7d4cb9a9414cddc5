// Firm seals, whose readers ask for no voucher. The model checks every get against the writes that were fenced.
#include "memory/shard/mirror_path.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

// The shard of r0 is on n0 and n1, so r1 reads its own node's mirror.
class FirmSeal : public Scenario {
 protected:
  static constexpr Duration kFrozenFor = 30 * kLease;

  void SetUp() override {
    start({.node_of = {0, 1, 2, 3},
           .rules = {.mirror_width = 1, .lease = kLease, .expel = 4 * kLease},
           .doubts_clocks = true});
    complete(r2, accumulate);
    all(seal_firmly);
  }
  bool is_sealed(Rank rank) { return job->process(rank).allocations().at(segment.id).sealing != 0; }
  void without_r1(Order::What what) {
    for (const Rank rank : {r0, r2, r3}) issue(rank, what);
    await([&] { return is_idle(r0) && is_idle(r2) && is_idle(r3); });
  }
  void expel_n1() {
    wakes_at_ = job->world.now() + kFrozenFor;
    job->pause(n1, kFrozenFor);
    job->isolate(n1, kFrozenFor + kLease);
    job->store.cut_off(n1, kFrozenFor + kLease);
    ASSERT_TRUE(job->run_until([&] { return !job->view().is_live(n1); }, kFrozenFor));
  }
  // Its clock has stood still, and it has heard nothing yet.
  void read_after_waking() {
    ASSERT_LT(job->world.now(), wakes_at_);
    job->machines[raw(n1)].watch.offset -= kFrozenFor;
    issue(r1, get);
    pass(wakes_at_ + kLease / 2 - job->world.now());
    EXPECT_EQ(job->process(r1).mirror_reads, 1U);
  }

 private:
  Time wakes_at_;
};
INSTANTIATE_TEST_SUITE_P(, FirmSeal, testing::Combine(kSeeds, testing::Bool()));

TEST_P(FirmSeal, EndsIfNoRankHasFailed) {
  all(unseal);
  EXPECT_FALSE(is_sealed(r0));
  complete(r2, accumulate);
  complete(r1, get);
}

TEST_P(FirmSeal, EndsIfTheFailureCameBeforeIt) {
  all(unseal);
  job->kill(r1);
  without_r1(seal_firmly);
  without_r1(unseal);
  EXPECT_FALSE(is_sealed(r0));
}

TEST_P(FirmSeal, OutlastsAFrozenReader) {
  expel_n1();
  without_r1(unseal);
  complete(r2, accumulate);
  read_after_waking();
}

TEST_P(FirmSeal, OutlastsAFrozenReaderThoughItIsSealedAgain) {
  expel_n1();
  for (const Order::What what : {seal, seal_firmly, unseal}) without_r1(what);
  complete(r2, accumulate);
  read_after_waking();
}

// The lane reaches the primary and nothing else. With an ordinary seal, it would wait for its own mirror or the log.
TEST_P(FirmSeal, ALaneAsksForNoVoucher) {
  job->store.cut_off(NodeId{3}, kLease);
  for (const NodeId other : {n0, n1}) job->cut(other, NodeId{3}, kLease);
  job->process(r3).give({.what = get, .segment = segment, .target = r2, .relayed = true});
  pass(kLease / 4);
  EXPECT_TRUE(is_idle(r3));
}

// The paths stand for ranks that were counted out in the middle of a copy, and run on.
TEST_P(FirmSeal, NoCopyCountsOnceItsPagesHaveBeenFreed) {
  const ShardId shard = shard_of(r0);
  const Seal firm = job->process(r0).allocations().at(segment.id).seal;
  LocalPath own(job->agent(n0).memory, shard, segment.id, segment.bytes(), 0);
  const MirrorPath mirror(job->agent(n1).memory, shard, segment.id, segment.bytes(), firm);
  ASSERT_TRUE(own && mirror && own.begin_read(1, true));
  const auto frozen = [] { return Instant{}; };
  ASSERT_TRUE(own.may_trust(frozen, firm) && mirror.may_trust(frozen));
  all(free);
  EXPECT_FALSE(own.may_trust(frozen, firm));
  EXPECT_FALSE(mirror.may_trust(frozen));
}

}  // namespace
}  // namespace ferry::sim
