#include "core/conductor/evictions.h"

#include <utility>

#include "base/data/bytes.h"

namespace ferry {
namespace {

constexpr std::uint64_t kShortCopy = 1 * MiB;  // On any link, even if the job has never filled one.
constexpr int kWaitsInAMove = 4;               // So often a move waits behind the slow node's queue.

}  // namespace

void Evictions::on_request(NodeId from, const wire::Relieve& request, Instant now) {
  const Request noted{from, request.epoch, request.is_due, now + lease() / 2};
  if (!view_.has_mirrored(request.shard) || !holds(request.shard, noted)) return;
  if (request.if_used && !has_been_used(request.shard, now)) return;
  if (choose_host(request.shard, from, now) == kNoNode) return;
  if (can_wait_for_copy(request.shard, from))
    requests_[request.shard] = noted;
  else if (request.is_due)
    shun(request.shard, from, request.epoch);
}

// Once, however long the store takes. A node that says that it keeps up is shunned no longer.
void Evictions::shun(ShardId id, NodeId slow, std::uint32_t epoch) {
  const std::pair occasion(epoch, view_.node(slow).verdicts);
  if (view_.shuns(id, slow) || std::exchange(shunned_in_[id], occasion) == occasion) return;
  outbox_.propose(about(id, {.kind = EventKind::shun, .subject = slow, .epoch = epoch}));
}

// While a pool is open nobody can read its outputs, and fences park their sums. Outputs with the default sums lie
// in general shards, and parking lets the queue for them grow, so that a move might never get through it.
bool Evictions::can_wait_for_copy(ShardId id, NodeId slow) const {
  const bool is_in_pool = memory_.header().shift.is_open;
  if (kind_of(id) != ShardKind::general && is_in_pool) return true;
  const Duration bearable = std::max(lease() / 4, is_in_pool ? kWaitsInAMove * lateness_.wait_of(slow) : 0s);
  return memory_.entry(id).copy_bytes <= std::max(kShortCopy, lateness_.bytes_carried_in(bearable));
}

// Since the first of a series of requests.
bool Evictions::has_been_used(ShardId id, Instant now) {
  std::atomic<Demand>& demand = memory_.entry(id).demand;
  if (std::exchange(watched_until_[id], now + lease()) <= now) demand = Demand::none;
  return demand != Demand::none;
}

void Evictions::poll(Instant now) {
  std::erase_if(requests_,
                [&](const auto& entry) { return now >= entry.second.until || !holds(entry.first, entry.second); });
}

bool Evictions::holds(ShardId id, const Request& request) const {
  const Placement shard = view_.placement(id);
  return shard.epoch == request.epoch && shard.serves() && !shard.is_moving() && !view_.is_leaving(self_) &&
         std::minmax(shard.primary, shard.mirror) == std::minmax(self_, request.from);
}

NodeId Evictions::host_for(ShardId id, Instant now) const {
  const auto found = requests_.find(id);
  if (found == requests_.end() || !found->second.is_due || !holds(id, found->second)) return kNoNode;
  return choose_host(id, found->second.from, now);
}

bool Evictions::deposes(NodeId primary) const {
  return std::ranges::any_of(requests_,
                             [&](const auto& entry) { return view_.placement(entry.first).primary == primary; });
}

// Many primaries choose at once. If each took the best host, that one would get all the repairs. So each draws two.
NodeId Evictions::choose_host(ShardId id, NodeId slow, Instant now) const {
  const std::vector<int> places = view_.places_for_copies();
  std::vector<NodeId> hosts = lateness_.willing_hosts(now);
  std::erase_if(hosts, [&](NodeId node) {
    return !view_.is_live(node) || view_.is_vacating(node) || !view_.are_apart(node, slow) || places[raw(node)] <= 0 ||
           distance(view_, node, self_) < distance(view_, slow, self_) || !moves_.can_take(node, id, now);
  });
  if (hosts.empty()) return kNoNode;
  std::map<NodeId, int> repairs;
  for (const ShardId other : view_.shards())
    if (const Placement shard = view_.placement(other); shard.is_being_repaired()) ++repairs[shard.mirror];
  const std::uint64_t lot = scramble(scramble(raw(id)) + view_.placement(id).epoch);
  return std::ranges::max(hosts[lot % hosts.size()], hosts[scramble(lot) % hosts.size()], {},
                          [&](NodeId node) { return std::pair(-repairs[node], places[raw(node)]); });
}

}  // namespace ferry
