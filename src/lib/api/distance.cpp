// The C interface: which gets are worth starting early. journal/getting-ahead.md has the measurements.
#include <algorithm>
#include "x.h"

#include "lib/api/client.h"

namespace ferry {
namespace {

// Within a machine a get waits long only if the lanes that carry it must first wait for cores.
bool is_far(const Client& client, const Target& target, std::uint64_t offset) {
  const NodeMemory& memory = client.attachment.memory();
  const bool is_sealed = target.segment->sealing != 0;
  auto [primary, mirror] = client.attachment.holders_of(target.shard);
  if (!is_sealed || mirror == kNoNode) mirror = primary;
  if (primary == memory.shape().node || mirror == memory.shape().node) return false;
  if (is_sealed && client.rma.routes.cache.has(target, offset)) return false;
  const auto is_on_machine = [&](NodeId node) { return node != kNoNode && memory.entry(node).same_machine; };
  return !is_on_machine(primary) || !is_on_machine(mirror) || XS(FAR, 1) == 2 || (XS(FAR, 1) && !memory.header().pace.ranks_have_cores);
}

}  // namespace
}  // namespace ferry

int ferry_is_far(ferry_address from) try {
  using namespace ferry;
  if (is_failing || the_client == nullptr || std::uint32_t(from.rank) >= the_client->attachment.ranks()) return 0;
  const Segment* segment = the_client->segments.find(SegmentId{from.segment.id});
  if (segment == nullptr) return 0;
  const Target target{segment, shard_of(Rank(from.rank), segment->unmirrored), segment->sizes.of(Rank(from.rank))};
  return is_far(*the_client, target, from.offset) ? 1 : 0;
} catch (const std::bad_alloc&) {
  return 0;
}
