// A node is frozen together with its clock, so it wakes with leases that seem to hold.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class FrozenClock : public Scenario {
 protected:
  // Its rank reads before the node has heard anything, and the model expects the write that was fenced meanwhile.
  void read_after_waking(bool relayed) {
    constexpr Duration kFrozenFor = 6 * kLease;
    const Time wakes_at = job->world.now() + kFrozenFor;
    job->pause(n0, kFrozenFor);
    job->isolate(n0, kFrozenFor + kLease);
    job->store.cut_off(n0, kFrozenFor + kLease);
    complete(r4, put);
    ASSERT_LT(job->world.now(), wakes_at);
    job->machines[raw(n0)].watch.offset -= kFrozenFor;
    job->process(r0).give({.what = get, .segment = segment, .target = r0, .relayed = relayed});
    await([&] { return is_idle(r0); });
  }
  void start_without_trust() { start({.node_of = {0, 0, 1, 1, 2}, .doubts_clocks = true}); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FrozenClock, testing::Combine(kSeeds, testing::Bool()));

TEST_P(FrozenClock, ARankThatDoesNotTrustItReadsNoOldBytes) {
  start_without_trust();
  read_after_waking(false);
}

TEST_P(FrozenClock, ALaneThatDoesNotTrustItSendsNoOldBytes) {
  start_without_trust();
  read_after_waking(true);
}

// This is expected to fail, since FERRY_TRUST_CLOCK=on gives that up: see docs/not-promised.md.
TEST_P(FrozenClock, DISABLED_ARankThatTrustsItReadsNoOldBytes) {
  start({.node_of = {0, 0, 1, 1, 2}, .doubts_clocks = false});
  read_after_waking(false);
}

// The node served alone, beside a dormant copy. For all it knows on waking, it was expelled and that copy took over.
TEST_P(FrozenClock, ALoneCopyAnswersOnlyOnceItHasHeardFromOthers) {
  start({.node_of = {0, 0, 1, 1}, .doubts_clocks = true});
  job->pause(n1, 6 * kLease);
  await([&] { return placement(r0).dormant && placement(r0).serves(); });
  pass(kLease);
  complete(r0, get);
  constexpr Duration kFrozenFor = 6 * kLease;
  job->pause(n0, kFrozenFor);
  job->isolate(n0, kFrozenFor + kLease);
  job->store.cut_off(n0, kFrozenFor + kLease);
  pass(kFrozenFor - kLease / 4);
  job->machines[raw(n0)].watch.offset -= kFrozenFor;
  issue(r0, get);
  pass(kLease);
  EXPECT_FALSE(is_idle(r0)) << "it has answered without hearing from anybody";
  await([&] { return is_idle(r0); });
}

}  // namespace
}  // namespace ferry::sim
