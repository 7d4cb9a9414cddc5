// Sealed gets wait at their origin while the links are full, and hold up nobody else there.
#include "core/lane/get_window.h"

#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

constexpr std::size_t kBlock = 64 * KiB, kLeast = 4 * kBlock;

// Ranks that always have more gets waiting. Answers come in the order of the requests.
class GreedyRanks {
 public:
  explicit GreedyRanks(std::uint32_t ranks) : sent(ranks), window_(ranks, kLeast) {
    for (std::uint32_t rank = 0; rank < ranks; ++rank)
      for (int i = 0; i < 10'000; ++i) window_.wait({.local_rank = rank});
    send();
  }
  void answer(int gets, bool is_late) {
    for (int i = 0; i < gets; ++i) {
      window_.on_answer(under_way.front(), kBlock, is_late);
      window_.leave(under_way.front(), kBlock);
      under_way.pop_front();
      send();
    }
  }

  std::deque<std::uint32_t> under_way;
  std::vector<int> sent;

 private:
  void send() {
    while (const auto ticket = window_.next()) {
      window_.enter(ticket->local_rank, kBlock);
      under_way.push_back(ticket->local_rank);
      ++sent[ticket->local_rank];
    }
  }
  GetWindow window_;
};

TEST(GetWindow, FillsALongPathQuicklyShrinksUnderLateAnswersAndGrowsAgain) {
  GreedyRanks ranks(2);
  for (int round_trip = 0; round_trip < 6; ++round_trip) ranks.answer(ranks.under_way.size(), false);
  EXPECT_GE(ranks.under_way.size() * kBlock, 64 * MiB);
  ranks.answer(3000, true);
  EXPECT_EQ(ranks.under_way.size() * kBlock, kLeast);
  for (int round_trip = 0; round_trip < 10; ++round_trip) ranks.answer(ranks.under_way.size(), false);
  EXPECT_NEAR(ranks.under_way.size(), 14, 2);
}

TEST(GetWindow, GivesRanksEqualTurns) {
  GreedyRanks ranks(16);
  ranks.answer(1000, true);
  EXPECT_LE(std::ranges::max(ranks.sent) - std::ranges::min(ranks.sent), 1);
}

TEST(GetWindow, LetsARankGoOnWhileAnotherFillsIt) {
  GetWindow window(2, kLeast);
  while (window.admits(0)) window.enter(0, kBlock);
  window.wait({.local_rank = 0});
  ASSERT_TRUE(window.admits(1));
  window.enter(1, kBlock);
  window.wait({.local_rank = 1, .tag = 7});
  EXPECT_FALSE(window.next());
  window.on_answer(1, kBlock, true);
  window.on_answer(1, kBlock, false);
  window.leave(1, kBlock);
  EXPECT_EQ(window.next().value().tag, 7u);
}

class NarrowWindow : public Scenario {
 protected:
  static constexpr NodeId n3{3}, n4{4};

  // Each shard is mirrored on the next node, and the window starts with room for one get.
  void start_five() {
    start({.node_of = {0, 1, 2, 3, 4},
           .rules = {.mirror_width = 1, .lease = kLease, .expel = 24 * kLease},
           .limits = {.least_get_window = 1}});
    all(seal);
  }
  // Strided gets are never shared.
  void fetch(Rank target, int gets) {
    for (int i = 0; i < gets; ++i)
      job->process(r4).give({.what = get, .segment = segment, .target = target, .strided = true, .relayed = true});
  }
  std::uint64_t served_by(NodeId node) { return job->agent(node).memory.header().inboxes[0].requests_served.get(); }
};
INSTANTIATE_TEST_SUITE_P(, NarrowWindow, testing::Combine(kSeeds, testing::Bool()));

TEST_P(NarrowWindow, KeepsGetsAtTheOriginUntilEarlierOnesAreAnswered) {
  start_five();
  for (NodeId holder : {n0, n1}) job->network.slow_down(holder, n4, kLease / 16);
  const std::uint64_t before = served_by(n0) + served_by(n1);
  fetch(r0, 10);
  pass(kLease / 20);
  EXPECT_EQ(served_by(n0) + served_by(n1) - before, 1u);
  await([&] { return is_idle(r4); });
}

TEST_P(NarrowWindow, IsNotBlockedByGetsWhoseHoldersAreBothSilent) {
  start_five();
  for (NodeId holder : {n0, n1}) job->network.back_off(holder, n4, kLease / 2);
  const std::uint64_t before = served_by(n2) + served_by(n3);
  fetch(r0, 8);
  fetch(r2, 1);
  pass(kLease * 7 / 16);
  EXPECT_EQ(served_by(n2) + served_by(n3) - before, 1u);
}

TEST_P(NarrowWindow, StaysShutWhileItsOwnLinkBringsNothing) {
  start_five();
  for (NodeId holder : {n0, n1, n2, n3}) job->network.back_off(holder, n4, 2 * kLease);
  const auto served = [&] { return served_by(n0) + served_by(n1) + served_by(n2) + served_by(n3); };
  const std::uint64_t before = served();
  fetch(r0, 1);
  fetch(r2, 12);
  pass(kLease * 7 / 8);
  EXPECT_LE(served() - before, 4u);  // Each of the first two may have asked both holders.
  await([&] { return is_idle(r4); });
}

}  // namespace
}  // namespace ferry::sim
