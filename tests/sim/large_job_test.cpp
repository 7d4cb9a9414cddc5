// What shows only in a job with more nodes than the simulator runs.
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "core/liveness/liveness.h"
#include "core/replication/receipts.h"
#include "sim/cluster.h"

namespace ferry {
namespace {

constexpr std::uint32_t kNodes = 256, kLocalRanks = 16;
constexpr Duration kLease = 2s;

View started_job(std::uint32_t nodes_per_machine = 1) {
  std::vector<std::uint32_t> node_of;
  for (std::uint32_t rank = 0; rank < kNodes * kLocalRanks; ++rank) node_of.push_back(rank / kLocalRanks);
  View view(node_of);
  for (std::uint32_t node = 0; node < kNodes; ++node)
    view.apply({.kind = EventKind::join,
                .author = NodeId{node},
                .incarnation = Incarnation{1},
                .machine = node / nodes_per_machine,
                .cores = 8,
                .rules = {1, kLocalRanks, kLease, 15 * kLease}});
  return view;
}

TEST(LargeJob, ACopyHasTalliesOnlyForTheCellsThatWriteToIt) {
  constexpr std::uint32_t kCells[] = {4095, 0, 4033, 127, 4094, 128, 1};
  const auto gate = std::make_unique<Gate>(), other_gate = std::make_unique<Gate>();
  Receipts receipts(*gate), copied(*other_gate);
  for (const std::uint32_t first : {0, 1})
    for (const std::uint32_t cell : kCells)
      receipts.on_sum({.receipt = {.task = cell + 1, .cell = cell, .parts = 1, .first = first * (cell + 1)}});
  receipts.for_each_image([&](const Action& action, Bytes image) { copied.on_image(action, image); });
  for (const Receipts* copy : {&receipts, &copied}) {
    EXPECT_EQ(copy->size(), std::size(kCells));
    for (std::uint32_t cell = 0; cell < kNodes * kLocalRanks; ++cell) {
      const Payload tally = copy->list({.receipt = {.task = cell + 1, .cell = cell}});
      EXPECT_EQ(load<TaskTally>(tally.bytes().data()).end, std::ranges::count(kCells, cell) * (cell + 2));
    }
  }
}

TEST(LargeJob, TheRoomForTalliesDoesNotGrowWithTheJobAndIsEnoughForEveryArchive) {
  for (const std::uint32_t lanes : {1, 3, 4})
    for (const std::uint32_t ranks : {256, 1000, 4096, 16384, 65536}) {
      const TallyPlan::Job job{ranks, lanes};
      const TallyPlan plan = TallyPlan::within(UINT32_MAX, ranks + 65536, 1536, job);
      EXPECT_LE(plan.room(job), ranks < 4096 ? 3456 : 2400);
      std::map<ShardId, std::uint32_t> archived;
      for (std::uint32_t lane = 0; lane < lanes; ++lane)
        for (std::uint32_t cell = plan.resident; cell < plan.cells; cell += plan.group_cells()) {
          const ShardId archive = plan.archive_of(cell, lane, job);
          ASSERT_TRUE(lane_of(archive, lanes) == lane && raw(owner_of(archive)) < ranks);
          ASSERT_LE(plan.resident + plan.shared_places() + (archived[archive] += plan.group_cells()), plan.room(job));
        }
      EXPECT_LE(TallyPlan::within(512, 2 * ranks, 1536, job).room(job), 512);
    }
}

TEST(LargeJob, RepairsAfterALossGoToDifferentNodes) {
  constexpr NodeId kLost{250};
  const View view = started_job();
  std::set<NodeId> new_mirrors;
  for (std::uint32_t rank = 0; rank < view.layout().ranks(); ++rank) {
    const Placement shard = view.placement(shard_of(Rank{rank}));
    if (shard.primary != kLost && shard.mirror != kLost) continue;
    const NodeId survivor = shard.primary == kLost ? shard.mirror : shard.primary;
    new_mirrors.insert(view.choose_mirror(Rank{rank}, survivor, [&](NodeId node) { return node != kLost; }));
  }
  EXPECT_EQ(new_mirrors.size(), 2 * kLocalRanks);
}

TEST(LargeJob, TheCopiesOfNeighboursThatLeaveSpreadOverThoseThatStay) {
  const View view = started_job();
  const auto stays = [](NodeId node) { return raw(node) < 64 || raw(node) >= 128; };
  std::vector<std::uint32_t> copies(kNodes);
  for (std::uint32_t rank = 0; rank < view.layout().ranks(); ++rank) {
    const Placement shard = view.placement(shard_of(Rank{rank}));
    if (stays(shard.primary) && stays(shard.mirror)) continue;
    ++copies[raw(view.choose_mirror(Rank{rank}, stays(shard.mirror) ? shard.mirror : shard.primary, stays))];
  }
  EXPECT_LE(std::ranges::max(copies), 3 * kLocalRanks);
}

TEST(LargeJob, MirrorsSpreadEvenlyOverMachinesHoweverManyNodesShareOne) {
  for (const std::uint32_t packing : {1, 4, 16}) {
    const View view = started_job(packing);
    std::set<std::uint64_t> machines_of_first_node;
    std::vector<std::uint32_t> mirrors(kNodes);
    for (std::uint32_t rank = 0; rank < view.layout().ranks(); ++rank) {
      const NodeId buddy = view.buddy(Rank{rank});
      EXPECT_TRUE(view.are_apart(buddy, view.layout().home(Rank{rank})));
      if (rank < kLocalRanks) machines_of_first_node.insert(view.node(buddy).machine);
      ++mirrors[raw(buddy)];
    }
    EXPECT_GE(machines_of_first_node.size(), std::min(kLocalRanks, kNodes / packing - 2));
    EXPECT_EQ(std::ranges::count(mirrors, kLocalRanks), kNodes);
  }
}

TEST(LargeJob, NoShardFailsOverTwiceWhenAMachineOfManyNodesFallsSilent) {
  constexpr std::uint32_t kPerMachine = 8;
  sim::Config config{.node_of = std::vector<std::uint32_t>(6 * kPerMachine), .nodes_per_machine = kPerMachine};
  std::iota(config.node_of.begin(), config.node_of.end(), 0);
  sim::Cluster job(config, 1, getenv("SIM_TRACE"));
  job.world.run_for(4 * sim::kLease);
  for (std::uint32_t node = 0; node < kPerMachine; ++node) job.pause(NodeId{node}, 20 * sim::kLease);
  job.world.run_for(10 * sim::kLease);
  EXPECT_EQ(job.view().failovers(), 2 * kPerMachine);
}

// Nothing that is sent arrives.
struct Void final : Outbox {
  Instant time{1h};
  std::vector<std::byte> last_payload;
  Instant now() override { return time; }
  void send(NodeId, const Message&, Bytes payload) override { last_payload.assign(payload.begin(), payload.end()); }
  bool congested(NodeId) override { return false; }
  void wake(Op&) override {}
  void propose(Event) override {}
  void confirm(Instant) override {}
};

TEST(LargeJob, GossipKeepsOnlyTheLatestEventsOfALongLog) {
  constexpr std::uint32_t kEvents = 100'000;
  Void world;
  Gossip gossip(world, kNodes);
  for (std::uint32_t position = 0; position < kEvents; ++position) gossip.record({.epoch = position}, true);
  EXPECT_EQ(gossip.known(), kEvents);
  gossip.help(NodeId{1}, kEvents / 2);
  EXPECT_TRUE(world.last_payload.empty());
  gossip.help(NodeId{1}, kEvents - 8 * kNodes);
  EXPECT_EQ(load_all<Event>(world.last_payload).at(0).epoch, kEvents - 8 * kNodes);
}

TEST(LargeJob, OnlyAPartnerThatHasNeverAnsweredGetsTimeToStart) {
  constexpr NodeId kEarly{1}, kLate{2};
  const View view = started_job();
  const NodeShape shape{.ranks = kNodes * kLocalRanks, .nodes = kNodes};
  std::vector<std::byte> bytes(NodeMemory::bytes_needed(shape) + kPageBytes);
  std::byte* base = &bytes[-reinterpret_cast<std::uintptr_t>(bytes.data()) % kPageBytes];
  Void world;
  Liveness liveness(NodeMemory::format(base, shape, view.layout()), view, world);
  const auto pass = [&](Duration duration) {
    for (const Instant end = world.time + duration; world.time < end; world.time += kLease / 16)
      liveness.poll(world.time, view.version());
  };

  liveness.set_partners({kEarly, kLate}, world.time);
  liveness.on_pong(kEarly, wire::Pong{});
  pass(3 * kLease);
  EXPECT_TRUE(liveness.is_silent(kEarly, world.time));
  EXPECT_FALSE(liveness.is_silent(kLate, world.time));
  pass(3 * kLease);
  EXPECT_TRUE(liveness.is_silent(kLate, world.time));
}

}  // namespace
}  // namespace ferry
