// Memory that has a healthy holder goes on answering, whatever else is slow or silent.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

constexpr NodeId n3{3};

class Service : public Scenario {
 protected:
  // Rank r is on node r, and mirrored on the next.
  void start_ring(Duration expel = 40 * kLease) {
    start({.node_of = {0, 1, 2, 3}, .rules = {.mirror_width = 1, .lease = kLease, .expel = expel}});
  }
  void expect_get_within(Duration limit, Rank rank, Rank target) {
    issue(rank, get, target);
    EXPECT_TRUE(job->run_until([&] { return is_idle(rank); }, limit));
  }
  // n0 serves alone, and the copies on n1 are dormant.
  void pause_one_of_two(Duration duration) {
    start({.node_of = {0, 0, 1}, .rules = {.lease = kLease, .expel = 40 * kLease}});
    job->pause(n1, duration);
    await([&] { return placement(r0).holds_writes; });
    pass(kLease / 4);
  }
  // Each change of it restarts the timeouts of that node's ranks.
  std::uint32_t queue_news(NodeId node) { return job->agent(node).memory.entry(shard_of(r0)).queue_news; }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Service, testing::Combine(kSeeds, testing::Bool()));

TEST_P(Service, ASlowStoreOnlyDelaysAFailoverAndAnExpulsion) {
  start_ring(8 * kLease);
  job->store.delay_answers(seed() * kLease / 2);
  pass(12 * kLease);
  job->crash(n2, false);
  expect_get_within(3 * kLease, r0, r2);
  EXPECT_TRUE(job->run_until([&] { return !job->view().is_live(n2); }, 12 * kLease));
  EXPECT_EQ(job->view().failures(), 1);
}

TEST_P(Service, ASecondSilenceIsFailedOverAsQuicklyAsTheFirst) {
  start_ring();
  job->pause(n1, kLong);
  pass((seed() + 1) * kLease / 2);
  job->pause(n3, kLong);
  expect_get_within(2 * kLease, r0, r3);
}

TEST_P(Service, ANewMirrorThatHasLostTheStoreIsReplaced) {
  start_ring();
  for (const NodeId node : {n2, n3})
    if (node == n2 || seed() % 2 == 0) job->store.cut_off(node, kLong);
  job->crash(n1, true);
  pass(kLease / 4);
  expect_get_within(6 * kLease, r0, r0);
  EXPECT_FALSE(placement(r0).is_unprotected());
}

TEST_P(Service, AGetPassesTheHeldWritesOfOtherRanks) {
  pause_one_of_two(kLong);
  for (int i = 0; i < seed(); ++i) issue(r0, put);
  pass(kLease / 4);
  issue(r0, get);
  expect_get_within(kLease, r1, r0);
  EXPECT_FALSE(is_idle(r0));
}

TEST_P(Service, AGetThatCameBeforeTheWritesWereHeldPassesThemToo) {
  start({.node_of = {0, 0, 1}, .rules = {.lease = kLease, .expel = 40 * kLease}});
  job->pause(n1, kLong);
  issue(r0, put, r2);
  pass(kLease / 4);
  expect_get_within(3 * kLease, r1, r2);
}

TEST_P(Service, AGetThatPassesHeldWritesIsNoProgressForThem) {
  pause_one_of_two(kLong);
  issue(r0, put);
  pass(kLease / 4);
  const std::uint32_t news = queue_news(n0);
  expect_get_within(kLease, r1, r0);
  EXPECT_EQ(queue_news(n0), news);
}

TEST_P(Service, AGetWaitsOnlyForTheUnconfirmedWritesToItsBytes) {
  start({.node_of = {0, 0, 0, 1}, .rules = {.lease = kLease, .expel = 40 * kLease}});
  const Segment written = std::exchange(segment, Segment{SegmentId{kSegmentSlots + 2}});
  all(alloc);
  job->pause(n1, kLong);
  job->process(r0).give({.what = put, .segment = written, .target = r0, .relayed = seed() % 2 == 0});
  await([&] { return placement(r0).holds_writes; });
  job->process(r2).give({get, written, r0});
  pass(kLease / 4);
  expect_get_within(kLease, r1, r0);
  EXPECT_FALSE(is_idle(r2));
}

TEST_P(Service, AGetThatPassesOneOfUnconfirmedBytesIsNoProgressForIt) {
  start({.node_of = {0, 0, 1}, .rules = {.lease = kLease, .expel = 40 * kLease}});
  const Segment written = std::exchange(segment, Segment{SegmentId{kSegmentSlots + 2}});
  all(alloc);
  job->network.back_off(n0, n1, kLease);
  job->process(r2).give({put, written, r0});
  pass(kLease / 16);
  job->pause(n1, kLong);
  await([&] { return placement(r0).holds_writes; });
  job->process(r0).give({get, written, r0});
  pass(kLease);
  const std::uint32_t news = queue_news(n0);
  for (int i = 0; i < 20; ++i) expect_get_within(kLease, r1, r0), pass(kLease / 16);
  EXPECT_FALSE(is_idle(r0));
  EXPECT_EQ(queue_news(n0), news);
}

TEST_P(Service, AGetThatPassesOneWhichAwaitsTheMirrorIsNoProgressForIt) {
  start({.node_of = {0, 1, 2, 3, 3}, .rules = {.mirror_width = 1, .lease = kLease, .expel = 40 * kLease}});
  const Segment written = std::exchange(segment, Segment{SegmentId{kSegmentSlots + 2}});
  all(alloc);
  job->network.back_off(n0, n1, kLease / 2);
  job->process(r2).give({put, written, r0});
  pass(kLease / 16);
  job->process(r3).give({get, written, r0});
  pass(kLease / 16);
  const std::uint32_t news = queue_news(n3);
  expect_get_within(kLease / 8, r4, r0);
  EXPECT_FALSE(is_idle(r3));
  EXPECT_EQ(queue_news(n3), news);
}

// Without the store n1 trusts no seal, so its sealed get takes the stream.
TEST_P(Service, AGetPassesHeldWritesAfterAReset) {
  start({.node_of = {0, 1, 1, 2, 3}, .nodes_per_machine = 2, .rules = {.lease = kLease, .expel = 40 * kLease}});
  const Segment written = std::exchange(segment, Segment{SegmentId{kSegmentSlots + 2}});
  all(alloc), all(seal);
  for (const NodeId node : {n2, n3}) job->pause(node, kLong);
  await([&] { return placement(r0).holds_writes; });
  pass(kLease);
  job->store.cut_off(n1, kLong);
  for (const Order::What what : {put, put, get}) job->process(r1).give({what, written, r0});
  pass(kLease / 4);
  job->network.reset(n1, n0, true);
  pass(4 * kLease);
  job->process(r2).give({.what = get, .segment = segment, .target = r0, .relayed = true});
  EXPECT_TRUE(job->run_until([&] { return is_idle(r2); }, 4 * kLease));
  EXPECT_TRUE(placement(r0).holds_writes);
}

TEST_P(Service, ADormantCopysNodeThatIsBackGrantsTheLeaseWithoutTheStore) {
  pause_one_of_two(4 * kLease);
  for (const NodeId node : {n0, n1}) job->store.cut_off(node, kLong);
  pass(5 * kLease);
  expect_get_within(2 * kLease, r0, r0);
}

}  // namespace
}  // namespace ferry::sim
