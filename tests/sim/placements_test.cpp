// Every placement that any log can lead to. An assertion that fails in the view stops all agents at the same event.
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "core/view/view.h"

namespace ferry {
namespace {

constexpr std::array kNodes{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}};
constexpr ShardId kShard = shard_of(Rank{0});

// Epochs and transfers are only compared with those in events, so their numbers are left out.
auto essence_of(const View& view) {
  const Placement shard = view.placement(kShard);
  return std::tuple(shard.state, shard.primary, shard.mirror, shard.previous, shard.invited, shard.giver,
                    shard.retiring, shard.holds_writes, shard.dormant, shard.rejoining, shard.was_alone,
                    shard.handed_log >= Placement::kTransferBit);
}

// A node that joins again has thereby failed, and is live for whatever follows.
Event join_of(const View& view, NodeId node) {
  const std::uint32_t joins = view.node(node).joins;
  return {.kind = EventKind::join, .author = node, .incarnation = Incarnation{joins + 1}, .epoch = joins, .cores = 1};
}

std::vector<Event> possible_events(const View& view) {
  using enum EventKind;
  const Placement shard = view.placement(kShard);
  std::vector<Event> events;
  for (const NodeId author : kNodes) {
    events.push_back(join_of(view, author));
    for (const EventKind kind :
         {promote, remirror, move, invite, handed_over, repaired, decline, rejoin, turn, retire, stand_in})
      for (const NodeId subject : {kNodes[0], kNodes[1], kNodes[2], kNodes[3], kNoNode})
        for (const std::uint32_t epoch : std::set{shard.epoch, shard.transfer(), shard.handed_log})
          for (const std::int32_t status : std::set{0, kOutOfTouch, std::int32_t(shard.transfer())}) {
            if (subject != kNoNode && kind != promote && kind != remirror && kind != invite && kind != retire) continue;
            events.push_back({.kind = kind,
                              .author = author,
                              .incarnation = view.node(author).incarnation,
                              .subject = subject,
                              .epoch = epoch,
                              .status = status});
          }
  }
  return events;
}

TEST(Placements, NoLogBreaksTheirInvariants) {
  View first(std::array{0u, 1u, 2u, 3u});
  for (const NodeId node : kNodes) first.apply(join_of(first, node));
  std::set seen{essence_of(first)};
  for (std::deque views{first}; !views.empty(); views.pop_front()) {
    View next = views.front();
    for (const Event& event : possible_events(next)) {
      if (!next.apply(event)) continue;
      next.placement(kShard).check();
      ASSERT_GE(next.placement(kShard).epoch, views.front().placement(kShard).epoch);
      if (seen.insert(essence_of(next)).second) views.push_back(next);
      next = views.front();
    }
  }
  EXPECT_GT(seen.size(), 500u);
}

}  // namespace
}  // namespace ferry
