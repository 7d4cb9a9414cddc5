// The default lease is longer where many nodes share a machine's link.
#include <gtest/gtest.h>

#include <numeric>

#include "core/view/view.h"

namespace ferry {
namespace {

Duration lease_of_job(std::uint32_t machines, std::uint32_t nodes_per_machine, bool is_default, Duration expel = 30s) {
  std::vector<std::uint32_t> node_of(machines * nodes_per_machine);
  std::iota(node_of.begin(), node_of.end(), 0);
  View view(node_of);
  for (std::uint32_t node : node_of)
    view.apply({.kind = EventKind::join,
                .author = NodeId{node},
                .incarnation = Incarnation{1},
                .machine = node / nodes_per_machine,
                .cores = 1,
                .rules = {.lease = 1s, .expel = expel, .lease_is_default = is_default}});
  return view.rules().lease;
}

TEST(DefaultLease, IsDoubledOnlyWhereManyNodesShareALink) {
  EXPECT_EQ(lease_of_job(2, 5, true), 2s);
  EXPECT_EQ(lease_of_job(2, 4, true), 1s);
  EXPECT_EQ(lease_of_job(1, 16, true), 1s);
  EXPECT_EQ(lease_of_job(2, 5, false), 1s);
}

TEST(DefaultLease, StaysWithinHalfOfTheTimeToExpel) { EXPECT_EQ(lease_of_job(2, 5, true, 3s), 1500ms); }

}  // namespace
}  // namespace ferry
