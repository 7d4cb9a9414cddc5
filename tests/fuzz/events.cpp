// What an agent reads from the event log: into a view from its first event on, and into a running agent,
// which also gets them as rumours, and confirmations with any time in them.
#include "base/debug/check.h"
#include "fuzz/victim.h"

namespace ferry::fuzz {
namespace {

// Whatever the log holds, a placement names only live nodes, and no node in two roles that exclude each other.
void check(const View& view) {
  if (!view.started()) return;
  FERRY_CHECK(view.rules().lanes >= 1 && view.rules().lanes <= kMaxLanes);
  for (const ShardId id : view.shards()) {
    const Placement shard = view.placement(id);
    if (shard.state == PlacementState::lost) continue;
    FERRY_CHECK(shard.state == PlacementState::orphaned ? shard.previous != kNoNode || shard.retiring != kNoNode
                                                        : view.is_live(shard.primary));
    for (NodeId node : {shard.mirror, shard.previous, shard.invited, shard.retiring})
      FERRY_CHECK(node == kNoNode || (view.is_live(node) && node != shard.primary));
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  View view(std::array{0u, 0u, 1u, 2u});
  return run(data, size, [&](Victim& victim, Input& input) {
    if (input.below(8) == 7) return victim.confirm_at(Instant(Duration(input.number())));
    Event event = input.event();
    if (input.ConsumeBool()) {
      if (!Victim::is_own(event)) victim.apply(event);
      return;
    }
    if (input.ConsumeBool()) {
      const std::array events{event, input.event()};
      const wire::Rumour rumour{.first = std::uint32_t(input.mostly(victim.events())),
                                .last_move = std::uint32_t(input.number())};
      return victim.deliver(input.peer(), rumour, Payload(std::as_bytes(std::span(events).first(input.below(3)))));
    }
    event.status = input.number() | input.below(2) * Placement::kTransferBit;
    event.epoch |= input.below(2) * Placement::kTransferBit;
    event.rules = {std::uint32_t(input.number()), std::uint32_t(input.number())};
    view.apply(event);
    check(view);
  });
}

}  // namespace ferry::fuzz
