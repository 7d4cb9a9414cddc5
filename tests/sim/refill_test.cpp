// A copy that is being refilled in place, fed a log by hand. Digests let its bytes become true in any order.
#include "core/replication/mirror.h"
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

class Refill : public Scenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, Refill, testing::Values(std::tuple(1, true)));

TEST_P(Refill, AClaimGivesItsCellTheTrueTaskWhileTheCounterIsStillAGap) {
  start();
  Agent& agent = job->agent(n2);
  LaneContext context(agent.memory, agent.heap, agent.lanes[0], 0, {.image_bytes = 8});
  context.view = std::make_shared<View>(job->view());
  OldCopies old_copies(context);
  const ShardId shard = shard_of(r0);
  Replica copy(agent.memory, agent.heap, *agent.heap.allocate_gate(), shard);
  Tail tail;
  Mirror mirror(context, old_copies, shard, n0, 1, Mirror::Role::third_copy, copy, tail);
  std::uint64_t index = 0;
  const auto feed = [&](auto entry, Bytes payload) {
    entry.at = {.shard = shard, .epoch = 1, .index = ++index};
    return mirror.on_entry(entry, payload);
  };

  const ByteRange counter{segment.id, 0, 8}, cell{segment.id, 8, 16};
  const Action claim{.segment = segment.id, .bytes = 16, .verb = Verb::claim, .type = FERRY_INT64};
  feed(wire::LogBegin{}, bytes_of(wire::TableRow{segment.id, 16, 0, 16}));
  feed(wire::LogChunk{.range = cell}, {});
  feed(wire::LogWrite{.origin = n1, .sequence = 1, .result = {41}, .action = claim}, bytes_of(AtomicOperands{}));
  feed(wire::LogChunk{.range = counter}, bytes_of(std::uint64_t{42}));
  ASSERT_EQ(feed(wire::LogEnd{}, {}), Mirror::Step::whole);
  const auto [counted, claimed] = load<std::array<std::uint64_t, 2>>(copy.find(segment.id, 16));
  EXPECT_EQ(counted, 42u);
  EXPECT_EQ(claimed, 42u);
}

}  // namespace
}  // namespace ferry::sim
