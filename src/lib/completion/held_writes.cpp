// The part of InFlight that holds unseen writes back in the heap, while their shard lags. In bounce buffers they would
// soon take all the room, and so stop the rank. A held write is in flight like any other, but its op is a private one.
// Each shard's keep their order.
#include <thread>

#include "lib/completion/in_flight.h"
#include "memory/node/surplus.h"

namespace ferry {
namespace {

constexpr std::uint64_t kStagingsInBudget = 4;

}  // namespace

// Ops are tracked in the order of their age.
bool InFlight::lags(ShardId shard) const {
  if (attachment_.memory().entry(shard).awaits_holder) return true;
  const Instant late_before = Clock::now() - lateness_.limit();
  for (const PendingOp* pending : tracked_) {
    if (pending->issued_at == kNever) continue;
    if (pending->issued_at > late_before) break;
    if (pending->slot.shard == shard) return true;
  }
  return false;
}

bool InFlight::are_writes_crowding() const { return 4 * room_of_writes_ >= attachment_.memory().shape().staging_bytes; }

std::uint64_t InFlight::room_of(const OpSlot& slot) const {
  const NodeShape& shape = attachment_.memory().shape();
  return std::max(slot.pages * kPageBytes, round_up(shape.staging_bytes / shape.ops_per_rank, kPageBytes));
}

PendingOp* InFlight::reserve_at_once(ShardId shard, std::size_t bytes) {
  const auto slot = held_.contains(shard) ? std::nullopt : take_slot(shard, bytes, OpUse::ordinary);
  return slot ? &prepare(*slot) : hold(shard, bytes);
}

// The memory only saves time, so it is borrowed (memory/node/surplus.h).
PendingOp* InFlight::hold(ShardId shard, std::size_t bytes) try {
  const NodeMemory& memory = attachment_.memory();
  const bool is_within_budget = held_ops_ < memory.shape().ops_per_rank &&
                                held_bytes_ + bytes <= kStagingsInBudget * memory.shape().staging_bytes;
  if (!is_within_budget || !may_borrow(memory, bytes)) return nullptr;
  std::list<Held> one(1);
  auto& [op, pending] = one.front();
  pending.copy.resize(bytes);
  std::list<Held>& queue = held_[shard];
  queue.splice(queue.end(), one);
  ++held_ops_, held_bytes_ += bytes;
  describe(pending, {.shard = shard}, op, pending.copy.data());
  pending.is_held = true;
  return &pending;
} catch (const std::bad_alloc&) {
  return nullptr;
}

// A shard always gets one write, whose end shows that it answers.
void InFlight::release_held() {
  for (auto at = held_.begin(); at != held_.end(); at = at->second.empty() ? held_.erase(at) : std::next(at))
    for (auto& [shard, queue] = *at; !queue.empty(); queue.pop_front()) {
      PendingOp& held = queue.front().pending;
      const bool is_idle = writes_.of(raw(shard)) == queue.size();
      if (!is_idle && are_writes_crowding() && held.kind != PendingOp::Kind::control) break;
      const bool is_alone = tracked_.size() == held_ops_;
      const std::optional<OpSlot> slot = pool_.take(shard, held.copy.size(), OpUse::ordinary, is_alone);
      if (!slot) break;
      release(held, *slot);
    }
}

void InFlight::release(PendingOp& held, const OpSlot& slot) {
  PendingOp& pending = prepare(slot);
  Op& op = *pending.op;
  op.action = held.op->action;
  op.checksum = held.op->checksum;
  std::byte* const buffer = pending.buffer;
  std::copy_n(held.buffer, op.action.payload_bytes(), buffer);
  --held_ops_, held_bytes_ -= std::exchange(held.copy, {}).size();
  pending = std::move(held);
  pending.slot = slot, pending.op = &op, pending.buffer = buffer, pending.is_held = false;
  *std::ranges::lower_bound(tracked_, pending.serial, {}, &PendingOp::serial) = &pending;
  room_of_writes_ += room_of(slot);
  attachment_.submit(op, attachment_.channel_of(slot.shard));
}

// Any op may make room for it, and the oldest of its shard is the likeliest.
void InFlight::sleep_behind(Lock& lock, ShardId shard, Duration limit) {
  const PendingOp* ahead = nullptr;
  for (const PendingOp* other : tracked_)
    if (!other->is_held && (ahead == nullptr || (other->slot.shard == shard && ahead->slot.shard != shard)))
      ahead = other;
  if (ahead != nullptr)
    return sleep_on(lock, *ahead, ahead->slot.shard == shard ? limit : std::min<Duration>(limit, 1ms));
  lock.unlock();
  std::this_thread::sleep_for(1ms);
  lock.lock();
}

}  // namespace ferry
