// Which machines take in the copies of one that is lost, or slow.
#include <gtest/gtest.h>

#include "core/view/zones.h"

namespace ferry {
namespace {

struct Shape {
  std::uint32_t machines, nodes_each, ranks_each;
};

View started_job(const Shape& shape) {
  const std::uint32_t nodes = shape.machines * shape.nodes_each;
  std::vector<std::uint32_t> node_of;
  for (std::uint32_t node = 0; node < nodes; ++node) node_of.insert(node_of.end(), shape.ranks_each, node);
  View view(node_of);
  for (std::uint32_t node = 0; node < nodes; ++node)
    view.apply({.kind = EventKind::join,
                .author = NodeId{node},
                .incarnation = Incarnation{1},
                .machine = node / shape.nodes_each,
                .cores = 8,
                .rules = {1, 16, 1s, 30s}});
  return view;
}

class RepairShares : public testing::TestWithParam<Shape> {};
INSTANTIATE_TEST_SUITE_P(Shapes, RepairShares,
                         testing::Values(Shape{8, 1, 4}, Shape{8, 16, 1}, Shape{8, 5, 7}, Shape{16, 1, 16},
                                         Shape{16, 4, 16}, Shape{64, 1, 16}));

// Each choice is made in a view that has all the failovers before it.
TEST_P(RepairShares, NoMachineTakesInMoreThanItsPartUnlessItSendsAsMany) {
  constexpr std::uint64_t kLost = 5;
  View view = started_job(GetParam());
  std::vector<std::uint32_t> sends(GetParam().machines), takes(GetParam().machines);
  for (Rank rank{0}; raw(rank) < view.layout().ranks(); rank = Rank{raw(rank) + 1}) {
    const Placement shard = view.placement(shard_of(rank));
    const bool takes_over = view.node(shard.primary).machine == kLost;
    if (!takes_over && view.node(shard.mirror).machine != kLost) continue;
    const NodeId survivor = takes_over ? shard.mirror : shard.primary;
    Echoes echoes;
    echoes.silent = {takes_over ? shard.primary : shard.mirror};
    const NodeId mirror = choose_mirror_by(echoes, view, rank, survivor, [](NodeId) { return true; });
    Event failover{.kind = takes_over ? EventKind::promote : EventKind::remirror, .author = survivor};
    failover.incarnation = Incarnation{1};
    failover.subject = mirror;
    failover.rank = rank;
    failover.epoch = shard.epoch;
    ASSERT_TRUE(view.apply(failover));
    EXPECT_TRUE(view.are_apart(survivor, mirror));
    ++sends[view.node(survivor).machine];
    ++takes[view.node(mirror).machine];
  }
  const std::uint32_t part = 2 * GetParam().nodes_each * GetParam().ranks_each / (GetParam().machines - 1);
  EXPECT_EQ(takes[kLost], 0);
  EXPECT_LE(std::ranges::max(takes), part + 1);
  const auto exceeds_part = [part](std::uint32_t copies) { return copies > part; };
  if (part == 0 || std::ranges::count_if(sends, exceeds_part) < std::ranges::count_if(takes, exceeds_part)) return;
  for (std::size_t machine = 0; machine < takes.size(); ++machine)
    EXPECT_LE(takes[machine], std::max(part, sends[machine])) << machine;
}

}  // namespace
}  // namespace ferry
