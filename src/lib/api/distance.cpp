// The C interface: which gets are worth starting early. journal/getting-ahead.md has the measurements.
#include "lib/api/client.h"

namespace ferry {
namespace {

bool is_far(const Client& client, const Target& target, std::uint64_t offset) {
  const NodeMemory& memory = client.attachment.memory();
  const auto [primary, mirror] = client.attachment.holders_of(target.shard);
  const bool is_here =
      primary == memory.shape().node ||
      (target.segment->sealing != 0 && (mirror == memory.shape().node || client.rma.routes.cache.has(target, offset)));
  return is_here ? client.rma.reader.needs_voucher(target) : memory.header().pace.are_other_nodes_far();
}

}  // namespace
}  // namespace ferry

int ferry_is_far(ferry_address from) try {
  using namespace ferry;
  if (is_failing || the_client == nullptr || std::uint32_t(from.rank) >= the_client->attachment.ranks()) return 0;
  const Segment* segment = the_client->segments.find(SegmentId{from.segment.id});
  if (segment == nullptr) return 0;
  const Target target{segment, segment->shard(Rank(from.rank)), segment->sizes.of(Rank(from.rank))};
  return is_far(*the_client, target, from.offset) ? 1 : 0;
} catch (const std::bad_alloc&) {
  return 0;
}
