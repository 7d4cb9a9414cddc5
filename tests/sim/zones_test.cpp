// Jobs that name zones: where the copies go, and what the loss of a whole zone costs.
#include "core/view/zones.h"

#include "sim/machine_faults.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;
using Zones = std::set<std::uint32_t>;

constexpr std::uint32_t kRanksEach = 12;
constexpr Duration kExpel = 16 * kLease;

void join(View& view, std::uint32_t node, char zone, std::uint32_t width = 16, std::uint32_t per_machine = 1) {
  const std::uint32_t joins = view.node(NodeId{node}).joins;
  ASSERT_TRUE(view.apply({.kind = EventKind::join,
                          .author = NodeId{node},
                          .incarnation = Incarnation{joins + 3},
                          .epoch = joins,
                          .machine = node / per_machine,
                          .rules = {.mirror_width = width},
                          .zone = {{zone}}}));
}

// A letter for each machine. One with `-` fails before it joins.
View job_in(std::string_view zones, std::uint32_t width = 16, std::uint32_t per_machine = 1) {
  std::vector<std::uint32_t> node_of(zones.size() * per_machine * kRanksEach);
  for (std::uint32_t rank = 0; rank < node_of.size(); ++rank) node_of[rank] = rank / kRanksEach;
  View view(node_of);
  for (std::uint32_t node = 0; node < view.layout().nodes(); ++node) {
    if (zones[node / per_machine] == '-')
      view.apply({.kind = EventKind::agent_exited, .subject = NodeId{node}});
    else
      join(view, node, zones[node / per_machine], width, per_machine);
  }
  return view;
}

// By node. It also demands that each is of a shard from another zone.
std::vector<std::uint32_t> mirrors_of(const View& view) {
  std::vector<std::uint32_t> mirrors(view.layout().nodes());
  for (Rank rank{0}; raw(rank) < view.layout().ranks(); rank = Rank{raw(rank) + 1}) {
    ++mirrors.at(raw(view.buddy(rank)));
    EXPECT_EQ(distance(view, view.buddy(rank), view.layout().home(rank)), Distance::zone);
  }
  return mirrors;
}

TEST(Buddies, AreEvenlySpreadUnlessAZoneHasMostNodes) {
  for (const char* zones : {"ab", "abc", "abcabcabc", "aaabbbccc", "aaaabbcc", "abababab", "caaaaabbdd", "abcde"})
    for (const std::uint32_t width : {1, 4, 16})
      for (const std::uint32_t per_machine : {1, 3}) {
        const View view = job_in(zones, width, per_machine);
        EXPECT_EQ(mirrors_of(view), std::vector(view.layout().nodes(), kRanksEach)) << zones << width;
        std::set<NodeId> buddies;
        for (const Rank rank : view.layout().ranks_on(n0)) {
          buddies.insert(view.buddy(rank));
          EXPECT_EQ(view.placement(shard_of(rank)).mirror, view.buddy(rank));
        }
        EXPECT_LE(buddies.size(), width);
      }
}

TEST(Buddies, OfAZoneWithMostNodesAreSharedByAllOthers) {
  EXPECT_EQ(mirrors_of(job_in("baaacaaac")), (std::vector<std::uint32_t>{24, 6, 6, 6, 24, 6, 6, 6, 24}));
}

TEST(Buddies, StayEvenAndMostlyTheSameAsMachinesAreReplacedInOtherZones) {
  std::string zones = "abcabcabcabcabcabcabcabc";
  View view = job_in(zones);
  Random random(1);
  for (int round = 0; round < 300; ++round) {
    const View before = view;
    const std::uint32_t node = random.below(zones.size());
    const char old = std::exchange(zones[node], random.one_of({'a', 'b', 'c'}));
    join(view, node, zones[node]);
    std::uint32_t changes = 0;
    for (Rank rank{0}; raw(rank) < view.layout().ranks(); rank = Rank{raw(rank) + 1})
      changes += view.buddy(rank) == before.buddy(rank) ? 0 : 1;
    EXPECT_LE(changes, old == zones[node] ? kRanksEach : 4 * kRanksEach);
    const auto most = std::max({std::ranges::count(zones, 'a'), std::ranges::count(zones, 'b'),
                                std::ranges::count(zones, 'c'), std::ssize(zones) / 2});
    EXPECT_LE(std::ranges::max(mirrors_of(view)), kRanksEach * most / (std::ssize(zones) - most) + 2) << zones;
  }
}

TEST(Buddies, AreFoundForAMachineThatComesLateAndItTakesItsShare) {
  View view = job_in("aabb--");
  join(view, 4, 'c');
  join(view, 5, 'c');
  EXPECT_EQ(mirrors_of(view), std::vector(6, kRanksEach));

  View unzoned = job_in({"\0\0\0-", 4});
  join(unzoned, 3, 0);
  std::vector<std::uint32_t> mirrors(4);
  for (Rank rank{0}; raw(rank) < 4 * kRanksEach; rank = Rank{raw(rank) + 1}) ++mirrors.at(raw(unzoned.buddy(rank)));
  EXPECT_EQ(mirrors, std::vector(4, kRanksEach));
}

TEST(NewMirrors, AreEvenlySpreadAfterTheLossOfAZone) {
  const View view = job_in("abcabcabcabc");
  const auto is_left = [](NodeId node) { return raw(node) % 3 != 1; };
  std::vector<std::uint32_t> copies(view.layout().nodes());
  for (Rank rank{0}; raw(rank) < view.layout().ranks(); rank = Rank{raw(rank) + 1}) {
    const Placement shard = view.placement(shard_of(rank));
    const NodeId one = is_left(shard.primary) ? shard.primary : shard.mirror;
    ++copies[raw(one)];
    ++copies[raw(one != shard.mirror && is_left(shard.mirror) ? shard.mirror : view.choose_mirror(rank, one, is_left))];
  }
  EXPECT_EQ(std::ranges::max(copies), 3 * kRanksEach);
}

TEST(AZonesName, IsTheSameHoweverItIsTyped) {
  EXPECT_EQ(Zone::named(" Rack 7-A\r\n").name(), "rack 7-a");
  EXPECT_EQ(Zone::named(std::string(48, 'x')).name().size(), 48);
  for (const std::string& bad : {std::string(), std::string(" \n"), std::string(49, 'x'), std::string("a\033[2J")})
    EXPECT_THROW(Zone::named(bad), std::invalid_argument);
}

// Rank r is on node r, which is machine r.
class WholeZones : public Scenario {
 protected:
  static Config config_of(const std::string& letters) {
    Config config{.node_of = {}, .zones = letters, .rules = {.lease = kLease, .expel = kExpel}};
    for (std::uint32_t node = 0; node < letters.size(); ++node) config.node_of.push_back(node);
    return config;
  }
  void start_in(const std::string& letters) {
    start(config_of(letters));
    pass(kLease);
  }
  MachineFaults zones() { return MachineFaults(*job); }
  std::size_t shards_in_two_zones() {
    return std::ranges::count_if(job->processes, [this](const Process& process) {
      const Placement shard = placement(process.rank);
      return shard.serves() && shard.mirror != kNoNode && job->agent(shard.primary).is_running() &&
             job->agent(shard.mirror).is_running() &&
             distance(job->view(), shard.primary, shard.mirror) == Distance::zone;
    });
  }
  void expect_loss_of_only(const Zones& failed, std::uint32_t nodes) {
    EXPECT_EQ(zones().with_failed_ranks(), failed);
    EXPECT_EQ(job->view().failures(), nodes);
    EXPECT_FALSE(zones().has_lost_data());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, WholeZones, testing::Combine(testing::Range(1, 3), testing::Bool()));

TEST_P(WholeZones, OneOfThreeIsFailedOverOnceAndExpelledInTheUsualTime) {
  start_in("aabbbbcc");
  zones().crash(1);
  pass(3 * kLease);
  EXPECT_EQ(shards_in_two_zones(), 8);
  EXPECT_EQ(job->view().failovers(), 8);
  pass(kExpel);
  expect_loss_of_only({1}, 4);
}

TEST_P(WholeZones, OneOfTwoIsExpelledAndTheOtherMirrorsWithinItself) {
  start_in("abababab");
  zones().crash(1);
  issue(r0, get, r1);
  await([&] { return is_idle(r0); });
  pass(kExpel + 4 * kLease);
  expect_loss_of_only({1}, 4);
  for (const Process& process : job->processes) EXPECT_NE(placement(process.rank).mirror, kNoNode);
}

TEST_P(WholeZones, TheMachinesOfASilentOneAreNotTriedInTurn) {
  build(config_of(std::string(12, 'a') + std::string(12, 'b')));
  pass(4 * kLease);
  zones().pause(1, 10 * kLease);
  pass(5 * kLease);
  for (const Process& process : job->processes) EXPECT_TRUE(placement(process.rank).serves());
  job.reset();  // An audit cannot follow so many ranks.
  build();
}

TEST_P(WholeZones, OneThatIsCutOffTakesNobodyWithIt) {
  start_in("abbbbbca");
  zones().isolate(1, Cluster::kForGood);
  pass(2 * kExpel);
  expect_loss_of_only({1}, 5);
}

TEST_P(WholeZones, ACutBetweenTwoCostsTheRanksOfOne) {
  start_in(seed() == 1 ? "ababab" : "abcabc");
  zones().cut(0, 1, Cluster::kForGood);
  pass(4 * kExpel);
  EXPECT_EQ(zones().with_failed_ranks().size(), 1);
  EXPECT_FALSE(zones().has_lost_data());
}

TEST_P(WholeZones, CopiesShareOneOnlyWhileTheOthersHaveNoRoom) {
  start_in("aaabb");
  job->machines[4].full_until = job->world.now() + 8 * kLease;
  job->crash(NodeId{3}, true);
  pass(7 * kLease);
  for (const Process& process : job->processes) EXPECT_NE(placement(process.rank).mirror, kNoNode);
  EXPECT_LT(shards_in_two_zones(), 5);
  EXPECT_TRUE(job->run_until([&] { return shards_in_two_zones() == 5; }, 2 * kExpel));
}

TEST_P(WholeZones, CopiesThatShareOneAreCalledUnprotectedThoughTheOtherIsDrained) {
  start_in("aaabb");
  job->drain(NodeId{4}, true);
  pass(8 * kLease);
  job->machines[4].full_until = kForever;
  job->crash(NodeId{3}, true);
  pass(8 * kLease);
  ASSERT_LT(shards_in_two_zones(), 5);
  EXPECT_TRUE(job->agent(NodeId{0}).memory.header().unprotected);
}

}  // namespace
}  // namespace ferry::sim
